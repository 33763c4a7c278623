# Draw returned another account's cached photo

consent/23, found by an independent tester (a model).

**Symptom.** `Draw` with a colleague's photo ID returned her photo, also after her account was removed.

**Cause.** The ownership check was in the loader of a cache that all accounts share.

**Fix.** The check precedes the cache lookup.

**Test.** `TestCachedPhotoIsDrawnOnlyForItsOwner`.
