# A typed share that did not fit was changed silently

clients4/09, found by an independent tester (a model).

**Symptom.** With 70 and 40 typed for two partners, "Start mixing" started a mix of 70%, 29% and 1%.

**Cause.** The first share was locked. The click's blur passed the second to `setShare`, which clamps, just before the submission.

**Fix.** A typed share outside the range that `setShare` allows is refused with that range, and blocks the mix.

**Test.** `TestTypedShareThatDoesNotFitBlocksTheMix`. **Cost.** Typing 0 or 100 no longer selects the nearest possible share.
