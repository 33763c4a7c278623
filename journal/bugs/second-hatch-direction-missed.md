# A hatch's second direction at one side became dashes and blots

Found by a tester (a model). Judgements of sheets are model-labelled.

**How it showed.** A teacher drew the cross-hatched side of a hatch with broken lines or blots, and the joints of bricks only here and there. Most such trainings were marked `poor`. Release 2f407166 drew such blots too.

**Cause.** `findWaves` looked at one square of each sketch, mostly its center. The first direction's harmonics then took all three planes of the fixed tile.

**Fix.** If all waves of a distinct hatch are parallel, the last plane takes the strongest distinct wave that crosses them at one of the garment's four sides. That is four more spectra per training.

| Largest loss of each training; the limit is 1 | Before | After |
|---|---|---|
| A period of 12 pixels, crossed at the left | 0.78, 1.10, 1.72 | 0.41, 0.60, 0.64 |
| Of 10.1 pixels, at the right | 1.44, 0.55, 0.51 | 1.08, 0.33, 0.32 |
| Of 11.1 pixels, at the left | 1.15, 1.27, 1.21 | 1.53, 1.06, 0.93 |
| The teacher of bricks, at 256 and 128 pixels | 2.04, 1.86 | 0.31, 0.41 |

The waves of the peak's hatch and ruled style, and of three kinds of stripes, are unchanged.

**Open (K4).** If the period is far from a divisor of the tile's 48 pixels, a teacher can still draw a band of blots every 48 pixels. A partner cannot draw bricks, and they stay marked.

**Test.** `TestSecondDirectionAtASideIsFoundAsAWave`.
