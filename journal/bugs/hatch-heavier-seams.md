# A partner's hatch had heavier seams than with 2f407166, and a pencil less grain

Found by a developer (a model), and left open in [curves-exaggerate-dense-lines.md](curves-exaggerate-dense-lines.md). Judgements of sheets are model-labelled.

**How it showed.** Seams and prints erased the hatch around them. The style distance of enlarged PNG files was up to 0.04 above the release's.

**Search.** Each cell is that distance in thousandths, as the mean of 4 generators from 2 trainings on 16 held-out photos. The three columns are one cross-hatch on three sets of photos. All are traced by the same code.

| Training | Set A | The peak's | Set B |
|---|---|---|---|
| 2f407166 | 79 | 99 | 90 |
| Its deposits, and the short requester | 94 | 107 | |
| b98bf908 | 94 | 113 | 133 |
| Its teachers, and two other seeds of the deposit | 94, 97 | 107, 124 | 122 |
| Those without the public weights | 89, 95 | 95, 111 | 114 |
| Without them, and with 2,000 steps | 94 | 99 | 122 |
| With the former 8 runs of the critic and 100 live steps | 97 | 124 | |
| The release's teachers, and the present deposit | 99 | 122 | |
| Half the teacher's reward for edges | 88 | 100 | 95 |
| **And the requester's new plan** | 80 | 97 | 93 |

**Causes.** The requester's spectral loss was tuned on all random strokes together. A hatch's planes already have its spectrum, so the loss adds mostly the noise of its estimate from 2 crops. The teacher's
reward for edges drew faint seams darker than the hatch, also in the release, and more so since. The public weights cost about 5%, and stay: a deposit without them would make every cohort a mixed one.

**Fix.** A hatched teacher gets half the reward for faint seams. A fifth lost a second direction. For a periodic style, the requester has half the spectral weight and a momentum of 0.5. A quarter lost one direction of a gingham. Neither costs time.

A pencil's contrast of 0.07 was below the threshold for noise, and noise alone had gained nothing, because the spectral loss falls with the square of the contrast. The threshold is now 0.065, and the
weight compensates below 0.2. On 4 deposits, a pencil's distance in the model's pixels fell from 0.100 to 0.096 at 256 pixels and from 0.098 to 0.089 at 128. Its generator takes 120 steps instead of 80, about 35 ms more.
Its outline has some grain again, but less than its teacher's. One of those deposits stays below the threshold.

**Check.** These have other seeds, and the first six columns other photos. Only the thick hatch and the ruled style were consulted for the settings.

| | Hatch | Steep hatch | Vertical hatch | Fineliner | Pencil | Charcoal | Thick hatch | Ruled | Stripes |
|---|---|---|---|---|---|---|---|---|---|
| 2f407166, with its own tracing | 81 | 118 | 158 | 63 | 140 | 153 | 142 | 82 | 155 |
| With the present tracing | 84 | 111 | 151 | 73 | 146 | 187 | 122 | 83 | 159 |
| Now | 86 | 110 | 160 | 62 | 112 | 179 | 94 | 82 | 139 |

Charcoal's loss comes from the tracing. Of these 18 trainings, 3 were marked `poor` at 1.00 to 1.13, and 1 of the release's.

**Not reproduced.** With the same tracing, a fineliner has 54, 62 and 62 on three sets, against 69, 61 and 73 for the release's generators. On the third set it has 10% more ink than its references, where the release has as much
as they. That comes from the teacher's [reward for lines](../seams-as-lines.md), precedes the speed work, and halves the teacher's distance. 70% of that reward left 6% more ink, and raised the distance from 0.042 to 0.046.

**Mixed cohorts.** Beside three deposits of 2f407166, a new one scores 1.7 to 2.6% worse than beside new ones. One of 2f407166 scores the same beside either kind, on 4 styles. This ends with the style's next training, and was left.

**Tests.** `TestHatchLowersTheRewardForFaintSeams`, `TestSpectralLossIsWeakerForAHatchAndStrongerForGrain` and `TestOnlyAStyleWithRandomStrokesGetsNoise` check the settings. The outcome needs a full training.
