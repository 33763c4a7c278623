# Proportions of a studio's own styles

## Problem

Freehand sketches are registered onto their photos before a teacher trains. That removes their random errors, and also a designer's
elongation or narrow waist. A mean warp is a statistic of real sketches, so it cannot go into a deposit: only own styles get it.

## Design

Four Legendre terms scale the width along the height, and two move rows. They are fitted once to the width profiles of up to 256 pairs,
with a robust loss. `draw` blends them by the weights and warps the curves, so sliders still run no network, the outline keeps its pen,
and dots stay round. Inner lines are scaled by the root of the width's factor, because a knit at 0.7 of the width looked much darker.

The table has the mean error of outline points in percent of the garment's size, after the best uniform scale and shift. Known
distortions were added to 200 freehand pairs in fineliner, with brush in parentheses. One run each.

| Distortion | No warp | Profiles aligned by bounding box | Aligned by moments | The same, 64 pairs | Reduction of the loss |
|---|---|---|---|---|---|
| None | 0 | 2.4 (2.5) | 0.9 (0.9) | 1.4 (1.5) | 0.007 |
| 25% longer | 4.0 | 2.4 (2.4) | 0.8 (0.9) | 0.9 (0.9) | 0.34 |
| 25% narrower waist | 2.8 | 2.7 (2.7) | 1.0 (1.0) | 1.1 (1.5) | 0.33 |
| Longer, high waist, flare | 3.4 | 2.5 (2.5) | 1.2 (1.0) | 1.0 (1.1) | 0.12 |

- Bounding boxes failed: a wavy outline enlarges the box, so every style seemed 10% narrower. Moments and omitting the outer rows fixed most of that.
- A reduction below 0.04 + 3.5 / pairs gives the identity, so an ordinary style stays exactly aligned. The first limit, a constant 0.05,
  was a wrong guess from one sample: another 64 pairs exceeded it in nearly every style. In 200 resamplings of each of three styles, the 99th
  percentile is up to 0.070 with 64 pairs, 0.051 with 100 and 0.030 with 256. People's drawings of shoes have a median of 0.02 to 0.07, and so are near the limit.
- The finder's masks are as good a source as the teacher's sketches, and cost nothing. But one style reached 0.04 against masks and 0.005
  against its teacher, so a result other than the identity is fitted again to the teacher's sketches.
- A partner's style has the identity, so its share dilutes the proportions. The Python package warps its pixels instead of curves, so its lines scale with the width.

No real designer's proportions were available.
