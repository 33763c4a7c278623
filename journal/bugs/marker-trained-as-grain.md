# A partner's marker took the longer training of a grain

Found by a tester (a model), in the [rise of the p99](../cost-of-the-fixes.md) with real photos. Judgements of sheets are model-labelled.

**How it showed.** Of the peak's 10 styles, the hatch, the ruled style and the stipple have always taken 120 steps with noise. Since the [threshold for noise](hatch-heavier-seams.md) fell from 0.08 to 0.065,
the marker did too in 3 of 3 trainings, and the pencil in 1 of 3. The others take 80 steps without noise.

**Cause.** A teacher moves the edges of a marker's many lines a little from sketch to sketch. That has the contrast of a pencil's grain, and no noise plane can draw it.

Style distances are in thousandths, from the partner's teacher, as means of 3 generators on 16 photos at 256 pixels. CPU times are from a busy host.

| Style | Contrast | With noise | Without | CPU time with; without, ms |
|---|---|---|---|---|
| Marker, three deposits | 0.077, 0.071, 0.069 | 60, 53, 58 | 55, 58, 63 | 90 to 108; 61 to 74 |
| Crayon | 0.067 | 61 | 60 | 102; 63 |
| Pencil | 0.076 | 59 | 66 | 90; 63 |
| Dark fill with a faint grain | 0.074 | 36 | 126 | 107; 64 |
| Hatch; ruled; stipple | 0.38; 0.30; 0.55 | 60; 47; 62 | 335; 122; 308 | 78 to 121; 53 to 60 |

**Fix.** Below a contrast of 0.08, a style whose predicted ink is both dark and mostly near edges gets no noise, as before that change. The markers look the same either way.

**Not taken.** The darkness alone would flatten the dark fill. The edges alone separate a pencil too narrowly: on other photos it had 1.30, and a marker 1.40. With 80 noisy steps, the hatch, the ruled style, the
stipple and the pencil are 4 to 10% worse. The verdict's 8 sketches per crop are 4% of a noisy style's time, and stay.

**Test.** The marker of `TestOnlyAStyleWithRandomStrokesGetsNoise`.
