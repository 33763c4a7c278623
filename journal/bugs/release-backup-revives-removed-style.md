# A backup of 178d49d revived a removed style

review2-backup/06, found by an independent tester (a model).

- **How it showed.** A style was removed after the upgrade, and returned with the restore of a backup from before it.
- **Cause.** Only the membership showed that a home continues a backup, and that release has none.
- **Fix.** A home also keeps its definitions if the backup has no membership, and the home has one and one of the backup's sealing keys.
- **Test.** `TestBackupWithoutAMembershipAddsDefinitionsOnlyToANewIdentity`.
