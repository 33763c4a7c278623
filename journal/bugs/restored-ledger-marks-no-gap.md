# The ledger of a restored home understated without a marker

Found by an independent tester (a model).

- **How it showed.** After the replacement of a lost machine, `studio ledger` lacked a deposit from after the backup, and did not say so.
- **Cause.** The agent marks only a store that it has created itself, and the restore had created this one.
- **Fix.** A restore into an empty ledger first adds the entry that marks a lost `state/`.
- **Left.** A home that was replaced by a file-level copy has no marker.
- **Test.** `TestRestoreMarksTheGapOfANewLedgerOnce`.
