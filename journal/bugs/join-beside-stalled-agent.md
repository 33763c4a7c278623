# A join beside a stalled agent left the old tokens valid

manual2/03

- **Found by** an independent tester (a model).
- **Symptom.** The join hung. On Ctrl-C it reported that the lost machine's tokens had ended, but the agent kept them and stored them again.
- **Cause.** The join called the agent without a timeout, and took any error for its absence.
- **Fix.** It holds the store's lock while it ends the tokens. `--new-authority` tests the same lock.
- **Test.** `TestRestoredTokensDoNotEndBesideAnAgentThatDoesNotRespond`.
- **Cost.** None.
- **Checked later.** The tests that c19ce61 added in `recovery_test.go` and `record_copies_test.go` all fail on its parent. To compile there, they needed four file name constants, and lost one assertion on a new field.
