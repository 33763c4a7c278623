# Training from deposits

## Problem

Every mix trained every partner again (3.1 CPU-seconds at 256 pixels) and a generator per partner (2.3). A prototype that averaged one
long-trained delta per style, and refitted gains and shifts by gradient descent, had a detail error of 0.163 against 0.142, broke hatches
into dashes, and still cost a third of a generator. Detail is the blurred pixel error against the partner's teacher, and texture the style distance from it. All figures here are single
runs on a shared Emerald Rapids, whose times vary by 20%. Both methods use the same teachers. Differences below 0.005 are noise.

## Why averaging hurt

Independent deltas are nearly orthogonal, so the mean holds 1/n of a member's delta, and a gain per channel cannot scale the delta without
the initial kernel. The fitted head therefore treats both as separate filter banks. On 10 styles in cohorts of 3 to 6:

| Filters that the head combines | Discriminator's error | Detail |
|---|---|---|
| Live rounds | | 0.135 |
| The averaged kernel | 0.247 | |
| The initial kernel and the averaged delta | 0.217 | 0.150 |
| **Those and the layer's input** | 0.207 | 0.142 |
| The same with the average of four other styles | 0.216 | 0.149 |
| The same with the average zeroed | 0.265 | 0.192 |
| The deposit itself | 0.196 | 0.134 |

The fit takes 20 to 30 ms. **Most of the average's value is that its filters are trained at all:** other styles' deltas give six sevenths
of the gain. No public trunk was needed, so none was tried. Low-rank deltas, which a cohort's mean would hold without loss, are untried.

## Each change by itself

Training only the decoder on cached features takes 0.22 seconds instead of 2.3. On 14 tuning styles, where live rounds score 0.173 and 0.115:

| Without | Detail | Texture |
|---|---|---|
| Nothing | 0.160 | 0.072 |
| Noise planes from the spectrum | 0.158 | 0.086 |
| Straightening the hatch planes | 0.161 | 0.081 |
| The spectral loss | 0.158 | 0.077 |
| The mean of two draws in the distance | 0.156 | 0.077, and specks between wide stripes |
| The critic | 0.154 | 0.091 |

Beside two hatches, the third plane is flat. Noise there scores better (a cross-hatch's texture is 0.05 instead of 0.08), but enlarged sheets
show specks instead of crossed lines, so the sheets decided. That choice also saw the held-out halftone style, and came after the
runs in docs/method.md. It moves the held-out means at 256 pixels by up to 0.002, and the style error at 16 pixels from 0.213 to 0.219.

The blank paper loss lowers the backdrop's mean ink from 0.096 to 0.021 gray levels. At 16 pixels the spectrum gains nothing; it stays so
that all sizes share one code path and verdict.

## Failed, and wrong guesses

| Attempt | Result |
|---|---|
| The critic's weight of the live rounds | Texture 0.118 against 0.080 at a quarter: a generator with good features exploits the critic at once |
| Training the critic against generators that exploit its frozen copy | Texture 0.093 |
| Freezing the last block too | 25% less time, texture 0.135 against 0.118 |
| Twice the deposit's steps; a higher rate; weight decay | Nothing after the averaging; decay is worse |
| A third level | Error 0.201 against 0.207, for 5 KB more |
| Half the quantizer step | Detail 0.004 lower, for 4 KB more |
| Twice the generator's steps | Texture about 0.01 lower |
| Penalizing negative hatch gains | Kept, because a cross-hatch otherwise got light lines in one run; the scores are equal |

The spectrum first lacked a factor of the plane's area, so its floor hid the hatches. The scores hardly showed that, and enlarged sheets did.

## Wide hatches and blank paper

On 12 tuning styles. The texture columns are distances from the teacher.

| Change | All | Ruled | Stripes | Sheets |
|---|---|---|---|---|
| None | 0.109 | 0.108 | 0.236 | Gray and specks between wide lines |
| 85% of the gradient from the second draw, instead of half (100% for hatches) | 0.097 | 0.091 | 0.130 | Detail is 0.01 worse, in styles with random strokes |
| 80%, and 2.5 times the critic's weight for hatches (2 is used) | 0.099 | 0.068 | 0.135 | Uneven lines at a period of 9.6 pixels |
| Limit a hatch's profile to its harmonics | 0.097 | 0.110 | 0.115 | Even lines, but the spare planes add specks |
| **And make those planes flat** | 0.094 | 0.070 | 0.115 | Clean |

Holding a hatch at its initial profile was worse (stripes 0.29), as was twice the spectral loss. Training blank paper to 0.04 below zero lowered
the ink beside a hatch from 0.085 to 0.004 gray levels.

## Cost

At 256 pixels a new generator takes 0.34 seconds on a busy host: 78% for its steps, 16% for the fit and 6% for the verdict. Its convolutions
have 24.6 GFLOP, of which Winograd's algorithm avoids 10.7. The rest would take 0.07 seconds at an idle core's 211 GFLOP/s, so the roofline is five
times away. Assembly kernels hold 83% of the time, and no idle core was available to tell their share of that gap from the shared host's. AVX2 alone
is at most 21% slower, which suggests that the multiplications are not the limit. Assembling a mix's generator takes 10 ms.

No cheaper schedule was free. On 18 styles, where another seed moves detail by 0.000 and texture by 0.003:

| Schedule | Detail | Texture | Time |
|---|---|---|---|
| **20 crops for the fit, 200 steps of 2 crops, 3 passes** | 0.194 | 0.089 | 1 |
| 8 crops for the fit | 0.198 | 0.090 | 0.98 |
| 140 steps | 0.198 | 0.096 | 0.78 |
| 1 crop per step | 0.198 | 0.098 | 0.70 |
| 5 passes; no critic in the first 40% | 0.195; 0.197 | 0.096; 0.089 | No measurable gain |

A requester with 32 or 64 samples instead of 128 scores 0.196 and 0.197, so a base keeps 48, and has 35 MB instead of 92.

## Other sizes

At 128 pixels, four tuning styles score 0.105 in detail and 0.053 in texture, against 0.116 and 0.073 after live rounds, and 0.167 and 0.072
with the average zeroed. At 32 pixels, the style error of 7 mixes of held-out procedural styles is 0.277, against 0.313 and 0.304.

## Open

- At 32 pixels the control costs only 6 to 10% of the style error, and a style takes 0.13 seconds, a quarter of the live rounds' cost.
- A generator of the two-member mix, reused in a larger one, scores better than a new one (0.123 against 0.128), and passed 12 times of 12.
- `ablate` covers the gray models. The color figures come from a throwaway driver of `ablation.Mix`.
