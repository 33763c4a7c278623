# An edit outside the active hours left the deposit in use

Found by an independent tester (a model).

**How it showed.** A logo was erased from TIFF sketches, after a rename, or with a conversion of the photos. A mix 40 s later had the old revision.

**Cause.** An undecoded edit was detected by its exact path and a hash of the file's middle, and only for the deposits that the coordinator lists.

**Fix.** The revision's pairs are looked up by the hash of all their bytes, at any path of their style. A missing one ends the style's deposits, listed or not.

**Cost.** Each new file is read once; see [the design](../checked-pairs.md).

**Tests.** `TestDepositServesOnlyWhileItsPairsCanBeChecked`, `TestHashingOfNewFilesHidesNoDeletion`, `TestPlan`.
