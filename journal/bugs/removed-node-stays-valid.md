# A removed or replaced node kept a valid key

**IDs:** operator/05 = replica/02, membership/03. **Found by** an independent tester (a model).

**How it showed.** `cluster replace` took a left-over home for its own result, and exempted the stolen key from the revocation. An
interrupted `cluster remove` could not be finished, and an interrupted `replace` exited with 0.

**Cause.** The home was created first and recognized by its contents. The revocation came last, and nothing recorded that it was due.

**Fix.** The order is now: remove, revoke, admit, create the home. A home therefore proves a complete command, and a repetition never
reuses a key. The profile records a pending revocation and admission first. The exit status is 1 while the key is valid. Revoking first was
rejected, because it would stop a voter whose removal is then refused. A marker in the home was rejected, because it survives an interruption
and is copied with the home.

**Tests.** internal/admin/admission_test.go.

**Cost.** `cluster remove` with a named administrator's home, or at feature level 1, removes the node and exits with 1.
