# `style remove` shared the pairs that were added after `style add` (sharing/09)

- **Found by** an independent tester (a model).
- **Symptom.** The enclosing style had gained a recipient. It held the 100 older pairs, and shared the 500 newer ones.
- **Cause.** A sketch that only the removed style had had was unknown, and skipped the check.
- **Fix.** The check precedes that distinction, and the hold names the removed style.
- **Cost.** None.
- **Test.** `TestHoldOutlastsStyleCommandsRenamesAndNeighbors`, `TestNoStyleCommandOrFileChangeEndsAHold`.
