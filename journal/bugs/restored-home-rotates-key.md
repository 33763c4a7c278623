# A home that was restored from before a removal rotated its key by itself

Found by an independent tester (a model).

**How it showed.** After `standby remove`, an earlier backup was restored and started. Mixes then waited with "the requester's key has changed", even after the later backup
was restored too, or the live home had returned.

**Cause.** The restored lease file still named the standby. The home took its absence for a new removal, and drew a second successor of the first key, which it kept and published.

**Fix.** A copy of another directory that only reads a removal lists it in `foreign_removed_keys`, and does not rotate for it. It still keeps that home removed after a restore of the cluster.

**Cost.** If the removing home is lost before any later backup, the restored home uses the key that the removed home has. A backup from between a stored removal and its rotation,
or a disk image that keeps the directory's ID, still rotates by itself. Both follow from the code, and were not run.

**Test.** `TestOnlyTheRemovingDirectoryRotatesKeys`.
