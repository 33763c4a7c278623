# A sparse style that its photos do not predict had no `poor` mark (unpredictable-style)

Found by a developer (a model) through a test that depended on its seed ([host-dependent-tests.md](../host-dependent-tests.md)).

**How it showed.** At 16 and 32 pixels, sketches of one dot, dash or cross at a random position had an error of 0.00 to 0.3, where the limit is 0.7.

**Cause.** A gray teacher trains on photos that are warped onto their sketches, and was judged on such photos too. The warp gave the position of the ink away.

**Fix.** If the pairs were registered, the teacher also draws 32 photos as they were taken. Each sketch is scaled and shifted onto its garment, as in a color model,
and the larger of the two errors counts. Aligned styles are not registered, and take no longer.

| Error | 7 unrelated styles at both sizes | Freehand garments and people's shoes | Those shoes at a random size and position |
|---|---|---|---|
| On warped photos, as before | 0.01 to 0.70 | 0.27 to 0.48 | 0.29 to 0.45 |
| On plain photos, against the sketch as drawn (dropped) | 0.87 to 1 | 0.33 to 0.62 | 0.70 to 1 |
| **Against the scaled sketch** | 0.76 to 1, and once 0.43 | 0.35 to 0.52 | 0.40 to 0.54 |

No limit was changed. With another seed and other pairs, 13 of 14 unrelated styles exceed it. The exception both times is a solid diamond at 32 pixels, which at the
garment's size is a fill. Judging only the 16 held-out pairs missed one more.

**Test.** `TestStyleThatNoPhotoPredictsIsPoor`.
