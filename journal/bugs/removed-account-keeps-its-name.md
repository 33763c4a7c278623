# After the restore of a later backup, a removed account had its successor's name

operator5/04, found by an independent tester (a model).

**Symptom.** The account `anna` was removed and added again for another person. A backup of that state was restored into a home from before
the removal. The removed account stayed `anna`, so `studio account reset anna` gave the present person the removed one's photos and mixes.

**Cause.** The restore gave a suffix to the backup's account whenever its name was in use, and ignored the backup's record of the removal.

**Fix.** A holder whose removal is recorded becomes `NAME-removed-ID`, and the restore says so.

**Test.** `TestRemovedAccountGivesItsNameToItsSuccessor`.

**Cost.** The removed account no longer owns the mixes that identify it only by name. An earlier release recorded no removals, so after one of
those the backup's account still gets the suffix.
