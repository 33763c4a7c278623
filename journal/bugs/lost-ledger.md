# The ledger began again without a trace after the loss of state/ (lost-ledger)

- **Found by** an independent tester (a model).
- **Symptom.** `studio ledger` seemed to list everything that had left the studio, and nothing named the loss.
- **Cause.** The agent recognized a new store in a used home, but only skipped event numbers.
- **Fix.** It begins that ledger with an entry that names the loss, and reports the event `state_lost`, which names the remedy.
- **Rejected.** A problem in the status, or an omission in each backup, as the earlier test expected. Without an older backup, nothing could ever end either.
- **Cost.** One field and one kind of event. The entry stays after a restore has returned the earlier ones.
- **Test.** `TestLedgerAndEventReportTheLossOfTheState`.
