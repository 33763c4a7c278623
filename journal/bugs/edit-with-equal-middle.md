# An edited uncompressed file was taken for its original

Found by an independent tester (a model).

**How it showed.** Private copies with a client's logo entered a shared style without a hold, and a successor shared a sketch again from which the logo had been erased.

**Cause.** The log and the comparison of two homes' directories identified a file by its size and its middle 32 KiB.

**Fix.** Both use all bytes. The first scan replaces the log's earlier IDs; see [the design](../checked-pairs.md).

**Cost.** A first scan of 20,000 pairs with 21 GB takes 8 to 13 s on 4 cores instead of under 2 s, plus the disk's time.

**Tests.** `TestEditedPrivateCopyWithAnEqualMiddleIsHeld`, `TestCopyWithAnEqualMiddleDiffers`, `TestReplacingFormerIDsChangesNoVerdict`.
