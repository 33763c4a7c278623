# A backup of 1dd2685 overwrote the identity of a home that had lost only its key

review2-restore/01, found by an independent tester (a model).

- **How it showed.** A removed account's token worked again, a later account was gone, and an offline withdrawal was undone.
- **Cause.** Only a common sealing key showed that the home continues the backup, and that release has none.
- **Fix.** A kept store, which has the same owner, shows it too, if an agent has written files in `identity/`.
- **Test.** `TestBackupWithoutSealingKeysReplacesOnlyALostKey`.
