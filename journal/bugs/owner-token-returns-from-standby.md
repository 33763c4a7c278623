# A deleted owner token returned from the standby

- **Found by** an independent tester (a model).
- **Symptom.** After the documented deletion and restart, the old token still worked.
- **Cause.** The stop handed the lease over, and the deletion left no record.
- **Fix.** A home remembers the hash of its token, and records a revocation in any role when the file is gone. The agent replaces a revoked token, and commits
  that.
- **Cost.** None.
- **Left.** A home must have run this release once before the deletion.
- **Tests.** `TestDeletedOwnerTokenEndsInEitherRole`, `TestEarlierCopyAcceptsNoEndedSessionOrOwnerToken`.
