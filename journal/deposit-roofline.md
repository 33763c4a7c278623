# The roofline of a deposit's training

## Problem

The peak without deposits took 52 s, because the mixes wait for the laptops' deposit stage. It ran on one thread, and follows every change of pairs. On a shared Zen 5 it
took 13.4 CPU-seconds at 256 pixels: 7.1 for the deposit, and 6.3 for the style's verdict, which the deposit carries.

## Roofline

Operations are counted from the shapes, after Winograd's savings. The teacher's sketches for the spectrum and the verdict are not in them.

| Part | GFLOP per step | Steps before | Steps now | GFLOP before | Now |
|---|---|---|---|---|---|
| Distance branch, 4 crops | 0.19 | 2,000 | 1,400 | 385 | 270 |
| Generators against which the critic learns | 0.063 | 1,600 | 800 | 101 | 50 |
| Critic | 0.02 | 1,600 | 1,600 | 32 | 32 |
| Live generator and its critic | 0.19 | 100 | 50 | 19 | 10 |
| The generator of the verdict | | | | 8 | 6 to 9 |
| **All** | | | | **545** | **370** |

The core does about 200 GFLOP/s in float32 alone, so the deposit needs 2.7 s before and 1.85 s now. These are CPU-seconds for a hatch on the shared host, with both versions at once on one core:

| | 09d6f8be | Now |
|---|---|---|
| Deposit | 6.5, 8.6, 7.1 | 4.7, 6.2, 4.9 |
| Verdict, which has since gained a search for templates of about 1.5 s | 5.1, 5.4, 5.4 | 4.6, 5.2, 5.1 |
| Deposit with AVX2, on separate cores | 13.3, 13.4, 12.6 | 10.2, 10.2, 9.8 |

A second slot took the deposit from 3.8 and 4.2 s to 2.8 and 3.2 s, for 22 to 30% more CPU time. Four were no faster, so it borrows one. The verdict uses any number.

On an idle Zen 3 with AVX2 and 102 GFLOP/s, three alternating runs had two processes each:

| Seconds | 09d6f8be | Now | At the peak, before; now |
|---|---|---|---|
| Deposit on one slot | 10.2 to 12.1 | 7.1 to 8.2 | 5.3; 3.6 |
| Verdict on one slot | 5.9 to 7.3 | 5.5 to 5.9 | Not counted |
| The whole stage on four slots, one process | 15.0, 14.7, 13.3 | 6.7, 7.6, 7.8 | |

## Method

Each of 24 procedural styles on real photos got one teacher. A requester of another style trained a generator from the quantized deposit in a cohort of four, and drew 14 photos.
Style distance, at 256 and at 128 pixels, and detail, the blurred pixel error, are against the teacher. The figures are geometric means over styles and seeds, and detail omits the
patterns whose phase is random. Another seed of the deposits moves them by about 2%. 14 styles were for tuning. The other 10 were first scored with a finished candidate, and
then showed the loss below, so they are not wholly held out.

## Public starting weights

A deposit is its trunk minus the pinned initial one, but its training may start anywhere. It now starts from the U-Net of one procedural style's deposit. Nobody needs those weights
to use the result. On the 14 tuning styles, with the earlier requester and 4 runs of the critic:

| Start; steps × crops | Style distance at 256; 128 | Detail |
|---|---|---|
| Random; 2,000 × 4 | 0.090; 0.051 | 0.114 |
| Random; 2,000 × 2 | 0.097; 0.059 | 0.127 |
| Public; 2,000 × 2 | 0.087; 0.051 | 0.111 |

That looked like half the work at equal quality, and was committed. The other 10 styles then had 4% more detail error: 14% for a sash, and 17% for a woodcut. Marks at fixed positions need crops, whatever
the start. **1,400 × 4** has the earlier detail on average. A woodcut's is still 11% worse and a pocket's 6%, and that of dashed and double lines 14% better.

With the present requester, and 8 seeds on 2 deposits per style:

| Deposits | 14 styles: distance at 256; 128; detail | 10 styles |
|---|---|---|
| Earlier | 0.083; 0.050; 0.115 | 0.076; 0.047; 0.096 |
| **Now** | 0.075; 0.049; 0.106 | 0.072; 0.043; 0.096 |
| Now, for a requester of 2f407166 | | 0.068; 0.044; 0.097 |
| Now, averaged with three earlier ones | | 0.076; 0.046; 0.101 |
| Earlier, averaged with three present ones | | 0.080; 0.049; 0.100 |

The last three rows have 4 seeds. **A cohort that mixes both kinds costs about 5%**, until its styles are trained again. None was marked poor. In 6 trials of `sketchmix leakage` at 256 pixels,
no logo was recovered from one deposit (96 attempts) or from eight (48), and the AUC was 35% for sketches and 44% for photos. The controls recovered 24 and 18 of 24.

The owner's verdict marked the same 6 of the 24 styles before and after. At 128 pixels, on 10 styles, both changes together took the scores from 0.067, 0.045 and 0.096 to 0.058, 0.047 and 0.087. All styles
are procedural, as the public one is, and no hand-drawn set was scored.

### What the average still does

On 10 styles with present deposits, the detail error is 0.166 with the average zeroed, 0.105 with the public trunk in its place, **0.100** with the average, and 0.095 with the partner's own trunk.

The public delta as a third set of filters in the fit removes the loss of mixed cohorts (0.107 to 0.096), and gains 3 to 5% in the others, for a third more filters. It is not used, because a requester
would then hardly need the average, which the design requires to do real work. Subtracting the public delta from the average for an earlier deposit gives 0.101, but is code for old data only.

## The other changes

| Change | Gain | Quality |
|---|---|---|
| 4 generators, and a second critic step on stored sketches | 50 GFLOP | 0.090, 0.051 and 0.114, against 0.087 to 0.089, 0.051 and 0.112 to 0.115 |
| 50 live steps | 9 GFLOP | 20 scored as 100 did. |
| 32 sketches for the spectrum instead of 64 | 0.25 s | Not scored by itself |
| The verdict's slopes and its search for marks use vector kernels | About 0.7 s | The same values |
| Two shards per distance step, and a critic that learns one step behind the generator | Several slots | The result does not depend on their number. |

## Failed, and wrong guesses

| Attempt | Result |
|---|---|
| Public weights from 5 or 8 styles at once, or from a chain of 3 | No better than one style's, which I had only meant as a control |
| Those of another style: wide bands, folds or a hatch | Up to 50% more detail error from bands, and no better from the others |
| Starting the critic from the public one too | Style distance 0.101 against 0.092 |
| Shrinking the public weights toward the initial ones; other rates and momenta | Within the noise |
| 1,000 steps from random weights, also at twice the rates; crops of 32 pixels | 3 to 6% more detail error |
| 2 generators for the critic, without its second step | Style distance 0.079 against 0.075 |

## What stands in the way

The verdict is now the larger half. It has no routine above 20%: two sketches by the teacher and one by the generator for each of 48 pairs, their registration, 144 profiles and the searches for marks.
More than half of it does not depend on the deposit, but moving that before the stage would only hide it from the simulation. These are untried:

| Option | Expected gain |
|---|---|
| That half beside the deposit's training, if there are slots | A fifth of the stage, for about 115 MB. Nothing on a laptop. |
| An update starts from its previous deposit. | Up to half of the distance steps |
