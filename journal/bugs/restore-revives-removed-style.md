# A restore brought back a removed style

consent2/10

- **Found by** an independent tester (a model).
- **Symptom.** After a restore into the same home, a removed definition took 150 of the 200 pairs of the default style.
- **Cause.** The restore took the union of the definitions, also if the backup was an earlier state of the home.
- **Fix.** The home keeps its definitions if its membership continues the backup's.
- **Test.** `TestRestoreKeepsTheLaterRecordsOfTheStyles`.
- **Cost.** None.
- **Checked later.** The tests that c19ce61 added in `recovery_test.go` and `record_copies_test.go` all fail on its parent. To compile there, they needed four file name constants, and lost one assertion on a new field.
