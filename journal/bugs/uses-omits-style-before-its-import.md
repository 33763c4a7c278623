# `studio uses --style` listed nothing for a style that awaited its import

designer4/01, found by an independent tester (a model).

**Symptom.** The owner paused the studio, and defined a style from pairs that a partner's mix had used. `studio uses --style NEW` listed no mix
and no holder until the studio was resumed.

**Cause.** The styles that have a revision's pairs now came only from the histories, which an import writes.

**Fix.** The query extends a copy of each history by the pairs that await the import. It identifies them by their paths, and for the style
that was asked for it hashes the files at new paths. The style's name is resolved first, because that can wait for the scan that finds it.

**Rejected.** Hashing the new files of every style: the page's table of holders would read a whole new archive. So without `--style`, a pair
that was moved to a new path is listed under its earlier style until the import. Its mixes and holders are listed either way.

**Tests.** `TestUsesOfAStyleThatIsDefinedDuringAPauseListItsHolders` and `TestExpectedSuccessorsCoverStylesThatAwaitTheirFirstImport`.

**Cost.** Each `studio uses --style` reads that style's files that have not been imported.
