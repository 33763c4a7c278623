# Converting a held photo released its pair

consent2/05, found by an independent tester (a model).

**Symptom.** Held pairs whose photos were converted from PNG to JPEG entered the shared style.

**Cause.** An edited pair was recognized by its photo's exact path, although pairing ignores the extension and the case.

**Fix.** It is recognized by the pairing key of that path.

**Test.** `TestHeldPairWhosePhotoIsConvertedStaysHeld`.
