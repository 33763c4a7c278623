# A resumed laptop made its successor distrust a complete directory

Found by an independent tester (a model).

**How it showed.** The laptop resumed without the share of `styles/`. The successor then lost the named style, and noticed no deleted pair.

**Cause.** The replaced agent recorded its scan before it had read the lease, and the merge adopted that record.

**Fix.** A scan in which a style has lost all its pairs confirms the lease first. Without that, the style only pauses, and the scan is not recorded.

**Cost.** One round trip when a style vanishes.

**Tests.** `TestVanishedStyleIsRecordedOnlyUnderAConfirmedLease`.
