# Drawing again reset a sketch's permissions

review-agent/02, found by an independent tester (a model).

**Symptom.** A sketch with mode 600 became readable by everyone.

**Cause.** The fix of sketches-corrupt-after-power-loss.md renamed a new file over it. This was a regression.

**Fix.** The new file takes the earlier one's owner, group and mode.

**Test.** `TestSketchIsNeverWrittenUnderItsFinalName`.

**Cost.** ACLs and hard links of an earlier sketch are not kept, and its directory must be writable.
