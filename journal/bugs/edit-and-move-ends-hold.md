# A held pair lost its hold when it was edited and moved into a private style

- **Found by** an independent tester (a model).
- **Symptom.** 300 held pairs got a stroke and another directory between two scans. Once their new style was shared, a partner drew their mark with a darkness of 0.65.
- **Cause.** Neither the sketch nor the path was known, and a private style compared nothing else.
- **Fix.** A private style holds a pair that has the photo of a held one, or resembles it, if that disappeared within an hour of its appearance. The first attempt passed in memory and still leaked
  on real processes, which decode a private sketch before its photo. The mark is now 0.0.
- **Cost.** A release for a new tracing of such a photo within that hour. An edited copy of a pair that stays held needed [a later fix](edited-copy-of-a-held-pair.md).
- **Test.** `TestHoldFollowsAnEditedPairIntoAPrivateStyle`.
