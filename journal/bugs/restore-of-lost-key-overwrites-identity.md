# A restore overwrote the whole identity if only its key was lost

review2-backup/01, found by an independent tester (a model).

- **How it showed.** After the loss of `credentials.pem`, a restore removed a later account, ended a pause and made a removed account's token valid.
- **Cause.** A home without credentials counted as empty.
- **Fix.** A home that has one of the backup's sealing keys gets only the key and a missing profile, and then the usual merge. A full restore moves the sealing keys directly before the key, so an interrupted one is still complete after its repetition.
- **Test.** `TestRestoreOfALostKeyReplacesNoOtherFile`.
- **Cost.** Without a common sealing key or a kept store, a home cannot be told from another studio's, and gets the backup's whole identity.
