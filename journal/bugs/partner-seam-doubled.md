# A partner's center seam and pockets got second lines

Found by a tester (a model). Judgements of sheets are model-labelled.

**How it showed.** A style with an outline, a center seam and two pockets had ghost lines beside its vertical ones, and only 1 of 4 trainings was marked. The teacher drew it rightly.

**Cause.** A teacher moves such lines by a few pixels from sketch to sketch. Their spectrum then has a peak, so a requester gets a hatch in a plane, and must hide its other lines. The short
training's critic has a weight of 0.16, and that of 2f407166 had 0.25.

**Fix.** `HasDisplacedLines` tells them from a hatch by the variance between the first two harmonics: 0.32 to 0.39 of the fundamental's, against up to 0.08 in 9 hatches and lattices. Their critic has three times the weight.

| Sketches of 24 with a second line over 30% as dark as the seam | Each generator |
|---|---|
| 2f407166 | 2, 2, 4, 5, 6 |
| Before | 3, 4, 4, 4, 4, 5, 5, 7, 8, 9, 9, 13, 13, 14, 14, 16, 17 |
| No noise | 16, 21 |
| The spectral weight and momentum of other styles | 5, 14 |
| Twice the steps | 6, 12, 16 |
| No start from the tone | 2, 5, 5 |
| **Three times the critic's weight** | 0, 0, 1, 1, 2, 3, 3, 4 |

The last row has three deposits of this one style. Three pleats, whose teacher was already marked, became fainter with that weight. Their fundamental has 2 cycles per plane, at which the rule cannot measure a gap, so it needs 3.

**Test.** `TestCriticIsStrongerForADisplacedSeamThanForAHatch` checks the setting. The outcome needs a full training.
