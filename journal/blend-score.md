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
