# A partner's triangles and crosses became dots without a mark

Found by a tester (a model). Judgements of sheets are model-labelled.

**How it showed.** Partners drew round dots for rows of triangles at both sizes, and for crosses at 256 pixels, with losses of 0.58 to 0.78. Release 2f407166 marked the triangles at 256 pixels.

**Cause.** `comparePatterns` compared the blurred ink. Most of a lattice's variance is in its fundamentals, which are the same for any shape.

**Fix.** For a lattice it compares the edges, by a band-pass filter. That raises the gaps of good styles a little, so the limit is 0.18 instead of 0.15. The cost is one more blur of 36 sketches.

| Gap of one training each | Before | After |
|---|---|---|
| Triangles; crosses, at 256 pixels | 0.12; 0.09 | 0.35; 0.36 |
| At 128 | 0.11; 0.16 | 0.154; 0.29 |
| At 128, diagonal crosses; dots on gray that became squares; blotchy dots among seams | 0.08; 0.12; 0.14 | 0.19 each, within 0.01 |
| 21 well-drawn checks, dots, dashes, squares and halftones, at both sizes | Up to 0.11 | Up to 0.14 |

The filter was chosen on these trainings, and the margins at 128 pixels are narrow. Less blur alone left the triangles at 0.16. A narrower band gave well-drawn dashes 0.18.

Of 11 new trainings of well-drawn lattices through real agents, white dots at 128 pixels had 0.173, and the others were below 0.15. The limit was chosen after that.
At 128 pixels, triangles can therefore still lack the mark (K4).

**Test.** The triangles of `TestPatternOfAnotherShapeIsVisible`.
