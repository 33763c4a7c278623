# A home that was restored from before a removal rotated its key by itself

Found by an independent tester (a model).

**How it showed.** After `standby remove`, an earlier backup was restored and started. Mixes then waited with "the requester's key has changed", even after the later backup
was restored too, or the live home had returned.

**Cause.** The restored lease file still named the standby. The home took its absence for a new removal, and drew a second successor of the first key, which it kept and published.

**Fix.** A home stores its request for a removal, with its directory's ID, before it sends it. Only that directory rotates. Any other still keeps the home removed after a restore of the cluster.
The first fix exempted only a copy that read the removal, so a disk image and a backup from the middle of the command still rotated.

**Cost.** If the removing home is lost before any later backup, the restored home uses the key that the removed home has. A disk image that is taken between the request and the rotation
equals a home that has crashed there, and so rotates. A removal writes `identity/lease.json` once more.

**Test.** `TestOnlyTheRemovingDirectoryRotatesKeys`.
