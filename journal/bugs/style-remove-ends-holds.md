# `style remove` shared held additions (sharing/17)

- **Found by** an independent tester (a model).
- **Symptom.** 500 pairs that the policy held entered the default style.
- **Cause.** The command counted as a release of the style's held and delayed pairs.
- **Fix.** It returns only the pairs that had entered the style. Delayed ones are held.
- **Cost.** Pairs that are held on account of the removed style need a release.
- **Test.** `TestHoldOutlastsStyleCommandsRenamesAndNeighbors`, `TestNoStyleCommandOrFileChangeEndsAHold`.
