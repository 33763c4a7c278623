# `studio mixes` showed nothing for an uploaded deposit

sharing/13, found by an independent tester (a model).

- **Symptom.** A mix that was cancelled after the studio had uploaded a deposit for it showed `SENT nothing`.
- **Cause.** Only a committed version recorded a disclosure in a mix of deposits.
- **Fix.** The upload records its revisions and the disclosure of deltas first, as that of a live round does. The commit raises it to the style.
- **Cost.** One write of the mix's record, in the fsync that the ledger needs.
- **Test.** `TestUploadOfADepositForOneMixIsADisclosure`.
