# A restore kept the lost machine's tokens

access/01, found by an independent tester (a model).

**Symptom.** After `studio restore` and `studio join`, the plain-text owner token of the lost disk downloaded the studio's new
key. Removed accounts and revoked workers worked again.

**Cause.** The restore installed the whole `identity/`, and the join replaced only the studio's key.

**Fix.** A restore never installs the owner's token, and leaves the marker `identity/restored-tokens-1`. A join that finds the
marker first ends all tokens and sessions, and deletes the workers and the LAN key. It does so before it enrolls, so no crash
leaves an old token beside a new key, and it refuses while the agent runs.

**Test.** `TestJoinAfterARestoreEndsTheLostMachinesTokens` and `TestRestoreReplacesTheOwnerToken`.

**Rejected.** Ending all tokens at every restore would sign out every designer at a planned move, while the old disk still holds
the valid studio key. **Cost.** The first join in a restored home ends its tokens even if that join then fails. A home that
178d49d restored has no marker.
