# A second restore kept the first backup's tokens

manual2/02

- **Found by** an independent tester (a model).
- **Symptom.** After the restore of an older and then a newer backup, removed accounts and revoked workers were accepted.
- **Cause.** The identity that the first restore had installed counted as a live one, and took precedence.
- **Fix.** The marker of restored tokens holds the archive's digest and a random text, and is installed first. While it exists, the home
  accepts only that archive, or one that contains the same marker, which this home has therefore written.
- **Rejected.** Ending the tokens and continuing. The first backup's consent, models and decisions would still take precedence.
- **Test.** `TestRestoredHomeAcceptsOnlyItsBackupAndItsOwn`.
- **Cost.** Another backup needs another home, or a join first.
- **Checked later.** The tests that c19ce61 added in `recovery_test.go` and `record_copies_test.go` all fail on its parent. To compile there, they needed four file name constants, and lost one assertion on a new field.
