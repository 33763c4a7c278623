# Leads about the cluster and its operator that needed no change

An independent tester (a model) saw each once or read it in the code of commit 178d49d.

| Lead | Result |
|---|---|
| membership/01 may need no partition; every term is 2^20 after an interrupted recovery | Both belonged to the in-memory override, which is gone (bugs/cluster-recover-loses-writes.md). `TestRecoveriesLoseOnlyWhatTheyAnnounce` interrupts and repeats the command. |
| rounds/02 may follow a snapshot or a crash | Both load the state as a restart does, so they share its fix and its limit at level 2 (bugs/restart-forks-state-after-skip.md). Read, not run. |
| `FormatVersion` in `identity.json` has no checksum | Changed on a real node. With 0, it rewrote the version and served, and every older format is a subset of the present one. With 5, it exited, asked for an upgrade and kept its data. The version must be read before any checksum, because a newer format may define another. |
| An interrupted revocation of the home's own certificate locks it out | Tried with a home from before the revocation. Other commands say that the certificate is revoked, and repeating the revocation restores access. |
| An expired certificate is served on its open connection | Calls of administrators and monitors end at the expiry (bugs/revoked-administrator-keeps-access.md). A studio's access rests on its registered key, with which it renews an expired certificate anyway. Nodes keep their peer connections, which a revocation closes. Read, not run. |
| Outbound connections to a revoked node stay open | Fixed in bugs/added-name-keeps-removed-key.md. |
| A stalled backup reader blocks purges | Fixed in bugs/leftovers-of-backups-and-restores.md. |
| A revoked invitation shows as `invited`; `admin usage` shows 0 bytes | Fixed in bugs/small-wrong-answers-of-administration.md. |
