# One missing photo stopped `draw`, or went uncounted

agent/06, found by an independent tester (a model).

**Symptom.** A missing argument drew nothing. A broken link inside a directory was ignored, with exit status 0.

**Cause.** A stat error ended the listing, and a directory's problems were all warnings.

**Fix.** Both become items that fail when they are read.

**Test.** `TestUnreadablePhotosBecomeItemsThatFailAlone`.
