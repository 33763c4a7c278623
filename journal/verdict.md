# A general quality verdict

## Problem

The verdict had one rule for wide stripes and one for even fills, and a partner's generator was compared only with its own
discriminator. Nothing measured a lost hem band or center line.

## Design

`internal/gan/fidelity` describes real and generated sketches of 48 photos, each in the frame of its own outline. The loss is the
largest relative difference of a mean feature beyond chance. A profile takes 7 ms. The one-time training applies it to the teacher
and to a generator such as a partner gets, for which a `-v2` model runs one mix locally.

## Results

Teachers and partners' generators of 168 pairs were model-labelled from sheets as good, wrong or borderline, and judged on 48 other pairs.
Borderline ones are not counted.

| Set | Wrong, marked | Good, marked |
|---|---|---|
| First version, styles that it was not tuned on | 19 of 27 | 2 of 59 |
| Final version, all 48 styles, tuned on | 57 of 63 | 2 of 127 |
| Final version, 10 new styles | 8 of 14 | 1 of 10 |

The goal of no error is missed. The last set's misses were a zipper and sparse strokes among traced seams, and checks drawn as irregular
blocks. Cuffs and a partly lost ground shadow are missed too. Good styles reach 0.32, so a lower limit would mark them. False marks
were a stipple that had lost 40% of its dots, a halftone and a lattice.

| Change | Effect |
|---|---|
| 21×21 regions with a tolerance of one, instead of 11×11 | A good hem 0.48 to 0.15, a lost center line 0.35 to 0.43 |
| The share of long lines | Lost ruled lines 0.20 to 0.46, lost plaid 0.20 to 0.37. Diagonals need a high floor, or a partner's hatch has 0.48. |
| Contrast relative to the average fill | A lost gradient 0.27 to 0.37 |
| Ignore nearly empty regions, and more standard errors for many regions | Hand-drawn marker shoes 0.62 to 0.31 |
| Regions that include the outline | Finds the cuffs, but marks 13 good generators, whose proportions differ. Dropped. |

Seams of printed garments dominate the means and hide small marks. Weighting plain garments more is the next thing to try.
