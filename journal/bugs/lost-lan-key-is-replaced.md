# A lost lan.pem was replaced silently (operator10/03)

- **Found by** an independent tester (a model).
- **Symptom.** After the next start, workers needed new tokens, and browsers saw another certificate. No backup named the loss.
- **Cause.** The file is optional, so its absence meant that a key was yet to be created.
- **Fix.** `identity/.lan-copy.pem` has a second copy, from which the key returns. A join and the restore of a later key remove both.
- **Rejected.** Only naming the loss. A restore keeps the files that a home has, so it would have kept the new key too.
- **Cost.** Deleting `lan.pem` by hand no longer replaces the key. No manual has described that, and joining again still does.
- **Tests.** `TestLostLANKeyReturnsAtTheNextStart`, `TestOnlyARemovalEndsTheLANKey`.
