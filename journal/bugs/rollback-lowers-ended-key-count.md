# A sleeping owner missed `holder_revoked` after a restore (admin/09)

Found by an independent tester (a model).

**How it showed.** A holder was revoked after a restore, and an owner that had slept through both got no event.

**Cause.** The restore lowered the count of ended keys below the one that the owner had stored.

**Fix.** From feature level 5, the upper half of that count is the range of the mix numbers, which every restore and rollback raises. A restore also numbers
a key that has joined and ended since the backup, and a recovery the key of a holder whose join it has lost.

**Cost.** An owner may get the event again for a revocation that a restore repeats.

**Open.** A backup of level 4 numbers the roster's revocations as before.

**Tests.** `TestRevokedHolderIsListedAfterARollback`, `TestRestoreListsAHolderThatJoinedAndWasRevokedAfterTheBackup`,
`TestRecoveryListsAHolderWhoseJoinIsLost`.
