# A standby of 2f407166 joined after a removal, and exited in its takeover

- **Found by** an independent tester (a model).
- **Symptom.** After `studio standby remove`, the new standby counted as in sync. It took the lease, its agent exited, and the studio stopped.
- **Cause.** The removal gives the sealing keys format 3, which that release cannot read. A standby opens them only in a takeover.
- **Fix.** The join's request names the latest format that the standby reads, and the agent refuses an older one with the reason. The token stays unused.
- **Cost.** One field. Until its first removal, a studio still admits that release.
- **Test.** `TestPreviousReleaseCannotJoinAsAStandbyAfterARemoval`.
