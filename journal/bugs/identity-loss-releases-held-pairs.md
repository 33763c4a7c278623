# The loss of the identity directory released held pairs

consent2/06

- **Found by** an independent tester (a model).
- **Symptom.** After a join without `identity/`, 80 private pairs entered the shared default style.
- **Cause.** Each pair's style and the definitions in force were recorded only there, and a missing record meant a new studio.
- **Fix.** `state/` has a copy of both records, which replaces a missing one. A restore merges the backup into that copy.
- **Test.** `TestLossOfEitherDirectoryReleasesNoPair`, `TestRestoreKeepsTheLaterRecordsOfTheStyles`.
- **Cost.** Each change of a record is written twice. The loss of both directories without a backup still loses the holds.
- **Checked later.** The tests that c19ce61 added in `recovery_test.go` and `record_copies_test.go` all fail on its parent. To compile there, they needed four file name constants, and lost one assertion on a new field.
