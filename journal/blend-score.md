# Blends with a large own share

The blend error divides by the distance between the requested blend and the own style, which tends to 0 with the partners' shares.
The numerator does not: at 16 pixels, a teacher is 0.01 to 0.06 from its own style, and a second true rendering up to 0.03. Most of that is ink beside the
outline. The failing blends of `peak.json` had denominators of 0.06 to 0.17, so the scorer is the main cause.

`tolerant_error` uses a denominator of at least 0.15. So that ignoring the partners still fails, it is at least the missing fraction of the
mean shift from the own style. The floor was chosen on seed 7.

| The 300 blends of `peak.json`, `sketch16-v2`, one run each | Median `blend_error` | Fail by it | Fail by `tolerant_error` |
|---|---|---|---|
| Before | 0.248 | 10 | |
| Limit each pixel to the layers' range (dropped) | 0.248 | 10 | |
| A pixel loss outside the garment for the teacher (used) | 0.242 | 8 | 2 |
| Also add no ink outside the outline (used in `-v3`) | 0.229 | 7 | 1 |
| The third row with the styles of seed 11 | 0.253 | 13 | 2 |

The pixel loss lowered six teachers' distances from their styles by 11% to 30%. On 21 mixes of the test bed, the regional error went from 0.355 to 0.348.

With `sketch16-v3`, 296 of the 300 pass for the styles of seeds 7 and 11, and all pass by `tolerant_error`. In each of the 8 others the own style
has over 60% and the denominator is at most 0.1. In three, a second true rendering of the own style has an error of 0.49 or more.

## Detail at 32 pixels

Deposits seemed worse than live rounds in detail. That error is a blurred pixel difference, so it rewards gray in place of a pattern whose
phase is random. A `-v2` partner scores 0.318 for a plaid that it loses, and its own teacher 0.407. On 10 held-out mixes the **true** renderer,
with other random strokes, scores 0.346 and deposits 0.353. The release's 0.342 is below the truth.

## Blends of real photos

Four new styles differ only in the outline's width, the seams and a tint, so the style with their mean parameters is a reference for an even blend.
These are means over 24 photos and the 12 ordered pairs of an own and a partner's style.

| Blend of | Style distance | Pixel error |
|---|---|---|
| Nothing: the true own style | 0.296 | |
| `-v3` sketches | 0.144 | 0.309 |
| `-v2` sketches | 0.139 | 0.307 |
| The true sketches (6 pairs) | 0.083 | 0.111 |

Sheets showed the requested pen and tone, but dense seams of a thick and a thin pen merged into blobs. The cause is the blur that ranks the pixels by the ink of
their neighbors. The last column is the ink that is misplaced in a blend of lines of 4 and 20 pixels, where a cross-fade has 2.

| Transport of the true sketches | Style distance | Of the felt pen and the hairline | Misplaced ink |
|---|---|---|---|
| A blur of 2.4 pixels, as in `-v2` | 0.083 | 0.115 | 0.16 |
| Half of every length, with four times the cells | 0.079 | 0.095 | |
| A blur of 1.2 pixels | 0.074 | 0.083 | 1.29 |
| **2.4 pixels, plus half of a blur of 0.8** | 0.075 | 0.086 | 0.16 |
| Plus all of it | 0.073 | 0.079 | 0.16 |

The last row makes the edges of a thick outline jagged.

With the later teachers, the 12 blends have 0.120 without the second blur and **0.107** with it. Those four styles have since been used for tuning.

A large black fill that only one style has blends into uneven blocks of one cell, with either blur. I saw that on a sheet of a woodcut and a brush, and have not fixed it.
