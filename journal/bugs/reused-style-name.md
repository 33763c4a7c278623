# A new style of the same name revived a withdrawn one

sharing/05, found by an independent tester (a model).

- **How it showed.** A partner drew a client's style under `--end-with-withdrawal` again once another style had its name.
- **Cause.** The requester tracked withdrawals by label. The new style also inherited an allowance of offline use.
- **Fix.** The catalogue has each style's generation, and a requester records it for each mix. A higher one ends that mix's use for good. The allowance ends with the style.
- **Cost.** It needs feature level 5 and both agents upgraded. A home that joins without a backup counts generations from 1 again, so it cannot end the mixes that have not seen a later one.
- **Tests.** `TestOnlyTheSameStyleEndsAWithdrawal`, `TestCatalogTellsStylesOfOneNameApart`, `TestNoSequenceUndoesAWithdrawal`.
