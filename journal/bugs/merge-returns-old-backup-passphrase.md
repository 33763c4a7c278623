# A merge restored the old backup passphrase

- **Found by** an independent tester (a model).
- **Symptom.** After a promotion and the previous agent's return, backups decrypted only with the replaced passphrase.
- **Cause.** Each automatic backup rewrote the record that also held the owner's schedule.
- **Fix.** The result has its own record, which counts only for the schedule that it names.
- **Cost.** None.
- **Tests.** `TestAutomaticBackupSupersedesNoChangeOfTheSchedule`.
