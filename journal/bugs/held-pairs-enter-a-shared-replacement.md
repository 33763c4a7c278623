# `style remove` gave held private pairs to a shared replacement of their definition

review11-files/02, found by an independent tester (a model). It is a regression of [0dd6b1a](corrected-origin-counts-as-replaced.md).

- **Symptom.** The shared style `trial` held 70 single photos of the private `client`. `client.txt` was renamed, and a new, shared `client.txt` listed most of its other pairs. After `style remove trial`, that style had 150 pairs instead of 80.
- **Cause.** A definition with most of the origin's kept pairs counted as the origin if it was shared no more widely than the removed style. Held pairs never had that style's sharing.
- **Fix.** A definition with none of the origin's lines must be private, and the comparison of pairs requires all the kept ones.
- **Cost.** The known issue review9/02 now covers any shared origin whose lines were all edited, and one that has also lost a kept pair.
- **Test.** `TestRemovedStyleReturnsNoHeldPairsToAReplacementWithMostPairsOfItsOrigin` fails without the fix.
