# A restore accepted another consortium's backup

manual2/05, found by an independent tester (a model).

- **Symptom.** A staging cluster's backup was restored with production's home. Its studios and removals then survived the restore of the right file.
- **Cause.** A manual backup names no authority, so it was merged with the home's rosters as one cluster.
- **Fix.** The restore refuses if the backup and the rosters both list keys of studios, and share none. Both hold every earlier key too.
- **Rejected.** Verifying the backup's revocation list: that of a replaced authority fails too, and many backups have none.
- **Test.** `TestRestoreRefusesTheBackupOfAnotherConsortium`.
- **Cost.** A home that has seen no studio's key cannot notice a foreign backup.
