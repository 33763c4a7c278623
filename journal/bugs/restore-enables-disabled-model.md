# A restore enabled a disabled model after a join

manual2/09

- **Found by** an independent tester (a model).
- **Symptom.** A model that was disabled after the backup was enabled again, if the home had replaced its key.
- **Cause.** A different TLS key counted as a new home, which takes the backup's models.
- **Fix.** A home takes them only if it shares no sealing key with the backup. A join keeps those keys.
- **Test.** `TestRestoreEnablesModelsOnlyInANewHome`.
- **Cost.** A second, newer backup enables no further model in a home that has joined.
- **Checked later.** The tests that c19ce61 added in `recovery_test.go` and `record_copies_test.go` all fail on its parent. To compile there, they needed four file name constants, and lost one assertion on a new field.
