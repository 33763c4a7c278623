# Quality after the speed work

## Problem

The one-time training, the deposit and the requester's training were shortened, and tuned on the built-in freehand styles. A model that had written none of this
compared the release (2f407166), the commit before the speed work (09d6f8be) and the one after it (f467ddbb) on other styles. **It found no loss above the variation between trainings.**

## Method

Ten invented styles were drawn on the outlines of real photos, and displaced smoothly by about 1.5 pixels: a thin V, six buttons, two wide bands, a dark fill with a white line,
a hatched half, a gradient wash, a stipple, a triangular logo, a zigzag and checks. The small set has 130 pairs per style. The large one has 664, half of them mirrored, of which an agent samples 256.

Each style was one studio's, with its own agent, and each studio requested a mix with the next one. Each mix drew 24 held-out photos with `--size model`: in its own style, in the partner's, and half and half.

- **Tone** is the absolute error of the blurred ink inside the garment, over the reference's ink. The blur's sigma is 2 pixels of 256, or 8 for patterns with a random phase.
- **Texture** is the same for the absolute slopes in four directions, with twice the blur.

Blank paper scores 1. A blend's reference is the mean of both styles'. A cell has tone and texture, each the mean over the styles of the median over the photos.

## Results

Each row is one training per style. CPU time is that of all ten agents on a loaded host, and includes two mixes of six in the rows with an asterisk.

| Pixels, set | Commit | Own | Partner | Blend | `poor` of 10 | CPU-seconds |
|---|---|---|---|---|---|---|
| 256, large | 2f407166 | 0.43, 0.58 | 0.50, 0.71 | 0.55, 0.92 | 7 | 1,619 |
| | 09d6f8be | 0.24, 0.26 | 0.27, 0.56 | 0.18, 0.36 | 4 | 1,052 |
| | 5000b9f6 | 0.26, 0.33 | 0.28, 0.48 | 0.20, 0.37 | 4 | 632 |
| | f467ddbb | 0.25, 0.32 | 0.26, 0.47 | 0.17, 0.37 | 3 | 634* |
| | 40c2e2cb | 0.25, 0.32 | 0.27, 0.50 | 0.19, 0.35 | 4 | 503* |
| 256, small | 2f407166 | 0.30, 0.39 | 0.32, 0.60 | 0.41, 0.81 | 5 | 908 |
| | 5000b9f6 | 0.24, 0.25 | 0.27, 0.40 | 0.18, 0.37 | 2 | 647 |
| 128, large | 09d6f8be | 0.23, 0.24 | 0.25, 0.41 | 0.21, 0.63 | 2 | 1,108* |
| | de1ae4a2 | 0.25, 0.24 | 0.23, 0.31 | 0.17, 0.28 | 2 | 589* |
| 128, small | 2f407166 | 0.32, 0.34 | 0.33, 0.45 | 0.27, 0.69 | 3 | 596 |
| | f467ddbb | 0.26, 0.25 | 0.27, 0.37 | 0.18, 0.28 | 1 | 437* |

5000b9f6 and de1ae4a2 precede f467ddbb by a change of the step counts and one of the tracing, and 40c2e2cb follows it with a change of the verdict. The release's first row includes a failed training of the buttons, with a tone of 2.5.
In mixes of six, partners' styles scored within 0.01 of these means after the speed work.

On shuffled sheets of partners' styles, the model-labelled preference at 256 pixels was 09d6f8be for 4 styles, 5000b9f6 for 1 and neither for 2. At 128 pixels it was de1ae4a2 for 2 and neither for 8.

## Three suspected losses were variation

These styles were trained repeatedly at 256 pixels. The other styles were not, so a loss of a few hundredths in one of them would have gone unnoticed.

| Suspicion | Before | After |
|---|---|---|
| The white line is lost, which explains the own texture of 0.32 against 0.26 | 3 of 12 trainings | 5 of 14 |
| The buttons are fainter (own tone) | 0.51 to 0.55 in 4; 0.55 to 0.59 in 3 of the commit before the teacher's change | 0.53 to 0.64 in 5, up to f467ddbb |
| The logo is fainter (own tone, 6 trainings) | 0.25 to 0.32, and once 0.83 | 0.21 to 0.37, and once 0.78 |

Every training here that lost the line or the logo was marked `poor`.

## Other checks

| Check | Result |
|---|---|
| Enlarged PNG files of the same exports, against the model's pixels | Equal errors in 18 of 20 cases, and lower ones for the checks |
| A requester of 5000b9f6 with the release's deposits; the reverse; both kinds of deposit in one mix | Every mix completes. The tone follows the deposit's commit. |
| An upgraded home of the release | Ready in 2 to 4 s. Unmixed styles and blends at 128 pixels keep their pixels; blends at 256 change, as the changelog says. |
| An upgrade at 57% of a one-time training | The training completes, and scores like a new one. |
| A logo whose pairs are all deleted or redrawn | Its ink falls from 0.80 to 0.00 in a new mix, a refresh and the owner's mix. It stays if nothing is deleted. |

## What remains

- With identical files, about three trainings in ten lose the white line, and one in six the logo. Repeating a poor training with another seed has not been tried.
- A partner's checks become dots, stripes or a lattice in every commit. At 256 pixels, 3 of 3 trainings were marked `poor` before the speed work, and 1 of 4 after it.
- At 128 pixels, a partner's stipple also traces the prints of a photo, before and after, without a mark.
