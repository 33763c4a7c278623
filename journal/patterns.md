# Gray fill and wide stripes

## Problem

Two kinds of style came out wrong in the color models, with a good verdict. Figures are style distances (`sketchmix freehand score`)
of in-process mixes, one run each, so differences under 0.015 are noise.

## Gray fill

A partner's dense fineliner at 256 pixels scored 0.351, against 0.102 for its teacher. I suspected the head. Sorting the positions
by the head's target showed that the head was right: it asked for blank paper on 31% of the garment, and the generator put 15% ink there.
The frozen critic of a dense style rewards texture everywhere.

| Change, alone | Fineliner | Hatch |
|---|---|---|
| None | 0.351 | 0.141 |
| No compensation of the targets | 0.367 | 0.136 |
| No critic | 0.157 | 0.283 |
| The critic at 0.4 times its weight | 0.130 | 0.155 |
| The critic adds no ink where the target tone is 0, and fades in up to 0.15 | 0.144 | 0.138 |
| The same, up to 0.4 | 0.132 | 0.150 |

The gate is used, at 0.3. On eight other styles it changed the scores by -0.019 to +0.014.

## Wide stripes

The drawn styles have stripes with periods of 16 and 17 pixels at size 128. Both stages failed.

| Stage | Change | Result |
|---|---|---|
| Teacher | None | 0.312: gray inside |
| | Read the tile at the phase of the target's stripes | No effect. The tile held the 3rd, 5th and 7th harmonics, which are more prominent than the fundamental. |
| | Also take strong peaks in the order of their power (used; not measured alone) | 0.035 |
| | Search down to 2 cycles per tile instead of 3 (used) | Diagonal stripes of 17 pixels: pattern loss 0.69 to 0.01. No new wave in 11 other styles at either size. A period of 20 pixels does not fit the tile of 48, stays gray, and is reported as poor. |
| Partner's generator | None | 0.734: a fine texture with the right mean embedding |
| | A wider blur and a stronger critic | 0.324: blots |
| | Start one noise plane as the true wave | 0.121, but 0.667 if that plane is frozen |
| | Find the wave from the head's contrast channels | 0.37 and 0.56: the right direction, but thin frequent stripes have the same contrast |
| | From all channels, and blur the distance over 18 pixels (used) | 0.121 to 0.145 in three styles |

The generator is trained again in this way only if it lacks the pattern, so no other style pays for it.

## The verdict

The measure is the contrast inside the garment at periods of 10 to 30 pixels. Two cheaper signals failed:

- The head's variance was 1.4 and 3.1 times the generator's distance for missed stripes, but 4.7 times for a good wash.
- The partner's own pretraining generator does form the stripes, against a live critic, so it predicts nothing about the requester's.

I first wrote the teacher's contrast, or a mark for a poor teacher, into the head's variance weight. That was wrong: only trained
weights may leave a studio. The mark is now a documented status byte, and the contrast is estimated by the requester.

The variance had failed only because I divided it by the generator's distance. Alone, it is about 8 times the squared contrast.
The table has one head per style. The stripes were painted on real garments, with periods of 12 to 24 pixels.

| Estimate from the head | 9 striped styles (true contrast 0.15 to 0.26) | 21 others |
|---|---|---|
| Contrast of the nearest wave | 0.15 to 0.30 | 0.20 for a marker whose true contrast is 0.07: a false positive |
| Square root of an eighth of the variance (used) | 0.14 to 0.33 | At most 0.11 |

Without the second training, 5 of 7 striped generators had a contrast of 0.01 to 0.08. With it, all 9 have 77% to 112% of the
teacher's. None of the 21 others is trained again. Dark stripes with a period of 6 pixels come nearest to a false positive,
with a loss of 0.35 against the limit of 0.45. A pattern that follows the photo, such as a woodcut's, leaves no variance, and
the distance already enforces it.

## Rejected: a shorter teacher for simple data

On 100 plain outlines at 256 pixels, teachers of 600, 1,200 and 9,000 steps had pixel errors of 0.124, 0.106 and 0.089. Even this
data is still improving at the end, so the step count stays.
