# The owner's records ignored the terms

browser/owner 2, 7 and 8, found by an independent tester (a model).

- **Symptom.** A studio whose use had ended “can draw in it”, and the Approve dialog said “also unmixed” and “cannot be taken back” under terms that
  said otherwise. The credits did not say that they count a page's samples.
- **Cause.** The texts depended only on what was sent.
- **Fix.** A holder has the laxest terms of the mixes that still draw. Its use has ended once all of them end with a withdrawal that the coordinator
  has confirmed. The page and `studio uses` show both. Credits still count every sketch, and the page now says so.
- **Cost.** None. A holder that is offline goes by its last check, which the owner cannot see.
- **Test.** `TestOwnerSeesTheTermsOfARequestAndTheEndOfItsUse`, `TestHolderHasTheLaxestTermsOfTheMixesThatStillDraw`.
