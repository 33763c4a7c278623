# Generator and blend

This entry is about the retired models, whose training commit 1dd2685 holds. gan-method.md describes the present ones.

## Problem

The first generator (training-method.md) was a 3-layer convolutional network with one style vector per member. A
4-studio mix took about 2 CPU-seconds, two thirds of them in the requester. On `peak.json` its median blend error was
0.33, mostly from ink smeared just outside the outline (baseline.md), and a hatch sometimes came out as speckle.

## Choice

A style is an explicit function of the geometry, with 500 weights:

    ink = clamp(base + shading + Σ amplitude[k] · clamp(texture[k]))

The base and the amplitudes are linear in the same 64 regions in which the discriminator pools, so a head determines them
and 96 steps suffice. The textures are a sum of plane waves with learned frequencies, and two filtered noises. A blend is
the weighted mean of the styles' sketches under shared noise. On `peak.json` the median error fell to 0.126.

All figures below are means over mixes of the development families (`VariedPhotos`). **Blend** is the regional blend error,
**style** the spectral error of the pure styles, and **basic** the first study's scorer on its own styles. The interpolated
renderer has 0.31 to 0.32 on blend and 0.15 to 0.17 on basic. Each comparison is paired, but its reference is the method of that moment.
With 28 to 42 mixes, one standard error is about 0.005 on blend, 0.003 on style and 0.01 on basic. So most rows of a sweep were noise.

## Changes, each by itself

| Change | Effect | Kept |
|---|---|---|
| First version: 48 regions, 17 waves, random trunk, 200 steps | blend 0.366, style 0.175, basic 0.313 | |
| Rates, penalties and clamp leak from one sweep, and pixel weight 2 instead of 10 | blend 0.358 → 0.326, style 0.175 → 0.159 | yes |
| Pixel gradient of the own style ignores the clamp; waves near the Nyquist frequency snap to it; new initial amplitudes and wave rates (made together) | basic 0.247 → 0.207 | yes |
| Shading: a linear filter on the garment's silhouette, 7×7 | basic 0.226 → 0.172, style 0.166 → 0.161 | yes |
| Its inner half, against the outer alone | basic 0.180 → 0.173, within noise | yes, for hem bands |
| 16 regions from the photo's levels, slopes and details | Fashion-MNIST: blend 0.518 → 0.428, retrieval 0.57 → 0.70. Procedural: blend +0.005. CPU +12 to 25% | yes |
| Those regions at 3 times the weight and a third of the penalty | Fashion-MNIST 0.396 → 0.381, procedural 0.309 → 0.317 | no |
| Regions join in order: bands, shape, photo | Spectrum error (trunk-design.md) of a solid fill 1.1 → 0.8; it had followed the garment's brightness | yes |
| Frequency rate 0.025 instead of 0.01, after the lag filters | Spectrum error 1.69 → 1.50 | yes |
| Snapping waves to periods of whole pixels | None measured: style 0.162 against 0.161 | yes, so that harmonics keep their phases |
| Searching 36 shifts to align each style's waves with the others' | None: basic 0.207 both ways. All styles start at phase 0 and stay near it | no |
| 72, 96 and 144 steps | blend 0.309, 0.307, 0.302; style 0.145, 0.142, 0.129; 60, 79 and 108 ms a style | 96 |
| 900 pretraining steps instead of 320 | blend -0.003 ± 0.002 | no |
| Trying 12 stretches of all frequencies, and snaps to the grid, and keeping the one of lowest energy | Thin lines of period 5: spectrum error 3.7 → 2.3 to 3.4. All 24 styles: 1.68 → 1.59 to 1.80, within noise. CPU +10 to 20% | no |
| Warm start from the member's previous mix | 75 → 16 ms a style; blend 0.307 → 0.305 | yes |

The ablation table's row `mean-head` is the alternative way to blend: one style fitted to the weighted mean of the heads.

## Wrong guesses

- **A pixel loss helps the own style.** Through the output clamp it did harm (weight 100: blend 0.402 against 0.358).
  Against a hatch of random phase it pushes the base below 0, and the statistics answer with twice the amplitude. It now
  reaches only the base and ignores the clamp. Weights of 0 to 50 are then within noise of each other.
- **More steps fix a poor style.** 500 steps instead of 200 changed nothing (0.358 both). The error was what the
  generator could not express, and the difference between two studios' garments (trunk-design.md).
- **Normals describe a cast shadow.** Bands by direction left it too soft; it needs the shifted silhouette.
- **Retrieval of 0.5 to 0.7 on the first study's scorer is a fault.** It compares with one render, hatch phase included.
  The true renderer with independent phases gets 0.61 to 0.77 on the same 8 mixes, against 0.49 to 0.74 here.
- A public warm start of the generator was planned and not built: a style converges from a plain outline in under 0.1 s.

## An unseen renderer

The first study's own Python renderer and scorer, with 24 styles and 48 mixes: median blend error 0.117, worst 0.40. Its
renderer with interpolated parameters scores a median of 0.193. The same check gave 0.152 and 0.56 before the shading
filter, the longer training of the detector and the changes to the trunk.

## What it cannot draw

- One sum of waves per style: herringbone, whose direction depends on the position, comes out as broken hatch. Thin lines
  with a period of 5, sparse dots with a period of 4 and a grid on the backdrop need many harmonics and come out irregular.
- About one fit in eight of a period-3 hatch ends up to 10% off its frequency, or with a second faint wave.
- Marks that follow the outline (dashes, beads) are waves or noise under a mask, so their spacing is less even than the original's.
- Where the base cannot express a sharp shape (a hem band), a texture supplies the missing variance as faint speckle.
- On real photos it has only 16 fixed local features of the photo. A convolutional path from the photo is the obvious next step.
- At 32 and 64 pixels the outline is detected at 16 and interpolated, so corners are round.

## Convergence

The held-out error is measured after steps 80 and 96. A style whose error fell by more than 12% continues in stages of 16
steps, at most 12. A plateau is not a proof of quality: the error of a good style, 0.02 to 0.05, is mostly the difference
between the two studios' garments, and a hatch of the wrong period scores in the same range.
