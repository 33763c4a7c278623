# Blends with fills

## Problem

At 256 pixels, half a share of a dark fill drew 97% of it, or almost none. The transport adjusts a threshold per cell until the local ink is conserved. Its rate
was 4 times the stroke scale, so 16 there. The logistic's slope is up to 1/4, and a loop gain of 4 oscillates. Dense hatches missed their shares too.

## Options

The table has the largest local error of the ink, after a blur of 8 pixels, in 252 blends: 28 pairs of 8 trained styles, 3 real photos, and shares of 25, 50 and 75%.

| Transport | Median | 95th percentile | Largest | Above 0.1 |
|---|---|---|---|---|
| Rate 16, 16 steps | 0.022 | 0.086 | 0.377 | 11 |
| Rate 6, 32 steps | 0.024 | 0.054 | 0.098 | 0 |
| **That, with fills cross-faded** | 0.006 | 0.039 | 0.063 | 0 |

A stable solver has the right ink, and still looks wrong. A fill has no darker neighbors, so the gain of 80 turns its noise and its outline into ripples, halos
and black patches. So fills must stay out of the transport, and the rest was the definition of a fill. These were judged on sheets, by a model:

| A fill is where | Seen |
|---|---|
| The layers' blurred difference survives an opening of 9 or 13 pixels | Even fills are right. The other style's seams cut a hem band into narrow pieces, which become blots, and stripes get lumps. |
| One layer's ink survives an erosion by 4, away from the outline | Stripes of 8 pixels still get lumps. |
| An erosion by 3, and the core grows 24 pixels within that ink | Stripes and bands are right, but the growth follows a marker's outline and fades long stretches of it. |
| **The same with 12 pixels. Near the outline, the layers must also differ throughout 9 pixels.** | Cuffs are found too. |

The outline is exempt because a thick pen and a thin one must still give one medium line.

## Cost and what remains

A blend at 256 pixels takes 5.3 to 6.9 ms instead of 1.0 to 4.3, in two alternating runs of three pairs of styles. Tracing its curves takes about 40.

- Where a marker's seams merge with its outline, about 12 pixels of that outline are cross-faded, and so have gray edges.
- The pieces of a fill between dense white lines are too narrow to count, and stay dark.
- Stored generators of 128 pixels and less keep their pixels. Their loop gain is at most 2, and their ink follows the shares in the same test.
  New ones of 128 pixels exclude fills too ([fill-halo](bugs/fill-halo.md)).
- Halving the transport's scale for dense seams, as in [blend-score.md](blend-score.md), was not adopted.
