# The test bed and its scorers

## Problem

The PyTorch reference method passed 28 of 40 mixes on styles that it was not developed on. Tuning it in Go needs more
styles, harder photos, and scorers that are fixed first, so that a gain is not a fit to one style set or one measure.

## The first study's scorer, and a wrong guess

The study reports 0.24 for the renderer with interpolated style parameters. The Go renderer and scorer gave 0.08 to 0.30
on the same five cohorts, which looked like a porting error. It is the study's rasterizer: it rounds the stroke width to
whole pixels at 4x supersampling, so an interpolated width is not drawn. At 64x the study's own code agrees with Go.

| Cohort (the study's style indices) | Study, 4x | Study, 64x | Go |
|---|---|---|---|
| 0, 2, 3 | 0.23 | 0.07 | 0.08 |
| 1, 4 | 0.25 | 0.29 | 0.30 |
| 6, 5, 7, 1 | 0.21 | 0.12 | 0.12 |
| 2, 0, 1, 3, 4, 5 | 0.24 | 0.15 | 0.17 |
| 0, 7 | 0.24 | 0.07 | 0.08 |

The Go renderer keeps exact widths (a signed distance field, about 35 µs a pair). Its retrieval for that renderer is 0.92
to 1.00 and not 1.00, because the study compares the render with itself and Go with the mean of four independent renders.

The first set of studio styles had 54 combinations. On a contact sheet the bold outline hid the shadow, so those 9 were
dropped.

## Families

There are 39 procedural families: the revised study's 20 and 19 new ones (crosshatch, herringbone, plaid, scribble, drape
folds, button placket, topstitch, side shading, gradient wash, pooled wash, offset marker, calligraphic, wobbly, beaded
and retraced lines, lost edges, halo wash, background hatch, ground shadow). 13 are held out: 7 that the study also held
out, and 6 new. Of 15 Fashion-MNIST filters, the study's 5 are held out.

A style is an outline plus layers, each a pattern times a strength. Interpolation scales the strengths and keeps each
member's periods and angles, because the mean of two hatch angles is neither member's hatch. For fills this is nearly the
pixel average of the members' sketches; it differs on the line, whose width, gaps and displacement are interpolated.

## Scorers

- **Spectral** follows the revised study: local Fourier amplitudes, the interior spectrum and directional bands, per category.
- **Regional** is new and per sketch: ink by distance from the outline, its slopes, the interior's variogram at 12 lags,
  and the unevenness of the line and the surround. It uses no Fourier statistic. Its gains were set once and not tuned.

Both give shares by least squares on the simplex, and count the sketches that are nearer to the blend than to any pure style.

Seeds 0 to 104 of `TestBed.SampleMix` with `VariedPhotos`; medians, with the share of mixes under 0.5:

| Sketches | Regional, development | Spectral, development | Regional, held out | Spectral, held out | Blended fraction | Retrieval, held out |
|---|---|---|---|---|---|---|
| Interpolated renderer | 0.30 (90%) | 0.27 (87%) | 0.37 (75%) | 0.43 (59%) | 1.00 | 0.97 |
| Pixel average of the members | 0.26 (90%) | 0.25 (92%) | 0.37 (76%) | 0.42 (60%) | 1.00 | 0.97 |
| Interpolated, plus noise of 10% ink | 0.47 (57%) | 0.33 (81%) | 0.50 (48%) | 0.42 (69%) | 1.00 | 0.93 |
| The requester's own style | 1.00 | 1.00 | 1.01 | 1.00 | 0.00 | 0.64 |
| A shuffle of pure styles | 1.01 (1%) | 0.24 (95%) | 1.04 (0%) | 0.23 (98%) | 0.00 to 0.02 | 0.62 |
| Interpolated, of another garment | 1.17 | 0.77 | 1.21 | 0.85 | 0.81 to 0.95 | 0.00 |

On Fashion-MNIST with plain cameras the interpolated renderer scores 0.26 and 0.29 (development) and 0.40 and 0.45 (held out).

- The spectral blend error prefers a shuffle to a true blend, and on held-out families it does not punish noise. It means
  something only together with the blended fraction and the regional error.
- The interpolated renderer itself is not under 0.5 in 95% of mixes. Its regional error has two parts of similar size:
  random marks and phases (median 0.17 development, 0.24 held out), and textures that partly cancel when they are summed,
  so that its descriptor is not the weighted mean (0.25 and 0.31). The worst mixes pair similar families, such as
  `wavy_lines` and `scribble` (1.03), where the divisor is small.
- Making that renderer the target would remove the second part. It was not done: the weighted mean descriptor is what
  both studies use, and it does not depend on one choice of interpolation.
- The first version divided by the distance of the requester's *mean* descriptor. A real render of the own style then
  scored 1.03 to 1.06 (95th percentile 1.36). Dividing by the mean distance of single renders gives 1.00 to 1.01 (1.06),
  and lowered the interpolated renderer's held-out median from 0.42 to 0.37.
- Each family is detected against its own bare outline: a true render scores at most 0.17 on the spectral metric. The
  regional metric is noisy for sparse or random families (0.80 `retraced_line`, 0.64 `blotches`, 0.62 `dot_lattice`).
  These three figures and the 0.17 precede the change of divisor.

The held-out families were rendered and scored for these checks, but no trained generator was. The families and scorers
are frozen from commit a5891e4, and a test pins two scores of one mix.
