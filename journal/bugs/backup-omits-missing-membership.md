# A backup omitted a missing record of the styles

review2-restore/04, found by an independent tester (a model).

- **How it showed.** `identity/style-membership.json` was deleted under a running agent. The restore of the next backup released 80 held pairs.
- **Cause.** The backup used the copy in `state/` only for a file that the directory listed.
- **Fix.** It also holds the copy of a missing record.
- **Test.** `TestBackupHasTheCopyOfAMissingRecordOfTheStyles`.
