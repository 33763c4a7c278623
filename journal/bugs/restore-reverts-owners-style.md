# A restore into an intact home reverted the owner's starting style

review-agent/03, found by an independent tester (a model).

**Symptom.** The owner had gone back to the default style, and after a restore her mixes started from a private one again.

**Cause.** The fix of restore-drops-accounts.md took an empty style for a missing one. This was a regression.

**Fix.** The backup's style is taken only by a home with a new key.

**Test.** `TestRestoreIntoAnIntactHomeKeepsTheOwnersStyle`.
