# A deposit served after its directory was deleted

Found by an independent tester (a model).

**How it showed.** With `photos/` and `sketches/` deleted, or an empty `styles/draft.txt` beside a deletion, a partner's first mix drew the deleted style.

**Cause.** A failed scan made a deposit's sources unknown, and only invalid ones ended it.

**Fix.** A deposit serves only while a reading of the directory shows all its pairs, or their file system is unmounted; see [the design](../checked-pairs.md).

**Cost.** A scan that fails for 5 s ends all deposits, and with them the partners' kept generators. They are uploaded again without training. A style that has lost all its pairs keeps its stored training for an hour.

**Tests.** `TestDepositServesOnlyWhileItsPairsCanBeChecked`, `TestUnmountedFileSystemIsNoDeletion`, `TestMixWaitsForADirectoryThatReturns`.
