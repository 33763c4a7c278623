# Recovering a deleted item on a machine without the pairs stopped the live home's styles

Found by an independent tester (a model).

- **How it showed.** A restored home ran with empty `photos/` and `sketches/` while the live agent was off. The live home was then stale, and all mixes with its styles waited until the owner repeated each `studio share`.
- **Cause.** With a confirmed lease, a scan took the empty directory for the deletion of every pair, and committed that.
- **Fix.** In a restored copy whose directory has never had a pair, the pairs count as unreadable. That ends the deposits, as a missing directory does, and records nothing.
- **Left.** A directory with other pairs can still leave [the live home stale](recovery-makes-live-home-stale.md).
- **Test.** `TestRestoredCopyRecordsNoDeletionUntilItsDirectoryHasHadAPair`.
