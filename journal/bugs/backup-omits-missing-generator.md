# A backup did not name a missing generator

manual2/06

- **Found by** an independent tester (a model).
- **Symptom.** The backup exited with 0 although the file of a complete mix's generator was gone.
- **Cause.** It listed the directory, and did not compare it with the records.
- **Fix.** It names each record that shows a generator without a file. It reads that record again, because the mix may just have been deleted.
- **Test.** `TestBackupNamesAMissingGeneratorAndMissingSealingKeys`.
- **Cost.** One more pass over the records. Once the agent has found the loss, the mix shows it, and the backup does not name it.
- **Checked later.** The tests that c19ce61 added in `recovery_test.go` and `record_copies_test.go` all fail on its parent. To compile there, they needed four file name constants, and lost one assertion on a new field.
