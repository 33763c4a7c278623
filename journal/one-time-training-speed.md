# The speed of a color style's one-time training

## Problem

A designer waits for this training after a join or a deleted pair. On commit 09d6f8be, 205 freehand pairs of real photos at 256 pixels took 63 CPU-seconds
on a Zen 5 that other jobs shared: 32 in the teacher's 3,700 steps, 14 in preparing and registering the pairs, 3 in the samples, 7 in the deposit and 6 in the verdict.
A step used at most 3 threads. This entry leaves out the deposit, which was changed separately.

## Roofline

A core's peak is 105 billion multiply-adds per second ([training-kernels.md](training-kernels.md)). The limit counts a quarter of the products of a 3×3 convolution with
stride 1, for Winograd's algorithm, and half of the others, for bfloat16. It counts no transform and no image filter. The products are from the layers' shapes.

| Part | Direct multiply-adds | Count before, now | Limit before, now, s |
|---|---|---|---|
| A step: teacher, critic and Muon | 0.45 billion | 3,700; 2,740 | 6.3; 4.4 |
| A drawing by the teacher | 0.47 billion | 690 | 0.9 |
| The garment finder, which may not approximate | 0.05 billion | 380 | 0.2 |
| Sum | | | 7.4; 5.5 |

## Result

The roofline and these figures are of a shortened schedule, which was [undone](#the-pairs-and-steps-were-restored).

Commits 09d6f8be and 5000b9f6 ran alternately, three times each, on an otherwise idle Zen 3, which has only AVX2. Five trainings of one style ran at once, on 17 threads
of its 32 cores. The figures are for all of `Pretrain`, so they include the deposit's gain and the verdict's new searches. The base had the same bytes for all thread counts.

| Threads | Before, s: median (range) | After | CPU-seconds before, after |
|---|---|---|---|
| 1 | 93.6 (89.4 to 94.1) | 63.0 (60.8 to 65.6) | 92, 62 |
| 2 | 70.3 (67.9 to 71.4) | 43.4 (41.7 to 45.5) | 106, 74 |
| 4 | 62.0 (60.0 to 63.5) | 32.4 (31.3 to 32.6) | 111, 85 |
| 8 | 59.9 (58.2 to 60.8) | 29.9 (29.9 to 30.7) | 117, 89 |

On the shared Zen 5, the stages before the deposit take about 30 CPU-seconds, which is more than 5 times the limit above. **The aim of twice the limit is missed.**

Quality is the style distance from the aligned references of 66 held-out photos, as the teacher's and the shared generator's. The second also reflects the new deposit.
Every set was consulted at some point: the first for the rates, the second for periodic patterns, and the third for the step count.

| Styles × seeds | Teacher before, after | Generator before, after | CPU-seconds before, after |
|---|---|---|---|
| First 10 × 1 | 0.048, 0.049 | 0.055, 0.056 | 70, 41 |
| Second 10 × 2 | 0.068, 0.068 | 0.096, 0.091 | 61, 39 |
| Third 10 × 2 | 0.064, 0.066 | 0.083, 0.087 | 68, 39 |
| 3 × 1, with about 700 pairs | 0.058, 0.061 | 0.072, 0.079 | 108, 61 |
| 6 × 1, at 128 pixels | 0.043, 0.044 | 0.079, 0.082 | 71, 48 |

Cuffs remain worse (0.039 to 0.049), and so are dots (0.050 to 0.062). A yoke is better (0.062 to 0.047), and so is a pocket (0.051 to 0.042).

## Kept

Each row has the CPU-seconds of its own functions, from single profiles on the shared machine.

| Change | Before | After |
|---|---|---|
| Registration interpolates and accumulates its grid by rows in the kernels, and samples a table of bilinear cells | 3.4 | 1.5 |
| A sketch is warped as bytes and skips blank paper, its region is found once, and its layout planes are warped bilinearly | 3.8 | 1.5 |
| A step's shards hold their own losses, a thread reuses one tape, and the tile has a gradient in every fourth step; per 1,000 steps | 8.6 | 5.9 to 6.9 |
| Three quarters of the steps; undone, see below | 3,700 steps | 2,740 |
| A checkpoint no longer hashes the pairs again | 0.3 | 0 |
| At most 512 pairs instead of 768, and 4,048 steps instead of 6,000; undone | | See the table above |

Dilation, halving, edges and the layout planes are vectorized or work on bytes, with the same values: 372 prepared photos have the same bytes as before.
The measurement of tracing and the verdict's searches for marks now run in parallel.

**Four shards.** A step had two shards, and four sections, because the tone losses needed the whole batch. Now each of four shards runs one crop through all losses.
They read the running statistics of the previous step, and those are merged in order beside the optimizer. Four shards cost 10% more than two on one thread.
The typical line of the edge reward had to become a running median, because one crop's median can be a dark cuff.

**Priority crops.** With half of the steps, a pocket frayed, because few crops show it. Now 30% of the crops follow the recent error inside the garment by position,
as the deposit's do. The pocket's style distance at half of the steps went from 0.063 to 0.046, against 0.051 with all steps.

## Failed

Figures are the teacher's style distance with one seed. The mean of 10 styles has a noise of about 0.002.

| Attempt | Result |
|---|---|
| **Half of the steps** | Equal on the 10 tuning styles (0.047 and 0.048), so it was committed. On 10 others, dots receded from the outline. On a third set, cuffs became narrow (0.039 to 0.057), and side seams and woodcuts rough (0.038 to 0.055, 0.030 to 0.048). No rate, share of priority crops or later refinement won that back. It would save 6 CPU-seconds. |
| The critic on half of the crops, or on smaller ones | 0.047 and 0.048 against 0.044 on 6 styles |
| Real and generated crops for the critic from different shards | A wash gets a grain: 0.065 against 0.045. The pairs cancel their content. |
| Batches of 8 with half the steps, which 8 threads could share | 0.055 against 0.048 on 6 styles |
| Crops of 48 pixels; weight decay | 0.052 and 0.051 against 0.048 |
| One refinement of the warps instead of two | Saves 2.4 CPU-seconds, and lowers the margin by 0.002 |
| A critic's rate of 0.03 or 0.04 | Dots vanish for some seeds. A style with a periodic pattern therefore has 0.015. |
| Drawing only the garment's bounding box for a refinement | No gain |

The wrong guess was that ten tuning styles and their mean show what a shorter schedule costs. Each further set had a style that it hurt.

Two faults depend on the seed, before and after. A hatched yoke became a fine grain for 1 of 3 seeds on 09d6f8be, and for none of 4 with the slower critic. Waves become straight
dashes for about half of the seeds.

## The pairs and steps were restored

The row with 700 pairs had one seed. It was repeated with 859 pairs of real photos, which was a wrong model of a studio: an agent samples 256, so only the steps matter to it.
The table has the mean style distance in thousandths, as
the teacher's and the shared generator's. With 4 seeds, a teacher's mean has a standard error of 2 to 4, and a generator's of 1 to 6. That of dots is up to 12.

| Style × seeds | 09d6f8be | 512 pairs, 4,048 steps | 512, 6,000 | 768, 4,048 | **768, 6,000** |
|---|---|---|---|---|---|
| Cuffs × 4 | 35, 51 | 46, 53 | 42, 51 | 41, 52 | 40, 51 |
| Hatch × 4 | 77, 94 | 81, 102 | 83, 100 | 84, 97 | 72, 99 |
| Pencil × 2 | 62, 89 | 59, 86 | | | 58, 85 |
| Pocket × 2 | 53, 66 | 46, 72 | | | 44, 64 |
| Mean of those four | 57, 75 | 58, 78 | | | 53, 75 |
| Dots × 4 | 63, 243 | 70, 175 | 80, 167 | | 79, 181 |
| CPU-seconds for cuffs, on the shared Zen 5 | 115 | 61 | 70 | 78 | 83 |

The cuffs' loss is three standard errors, and visible: they are narrower, with a ragged edge. The generators' differences are within the noise for each style but dots, which the new deposit
improves. Neither the pairs nor the steps alone were as good as both, so the schedule of 09d6f8be is back at all sizes. 128 pixels were not measured again.

With 205 pairs and 8 seeds, the cuffs' teacher has 41.2 ± 1.5 on 09d6f8be, 46.2 ± 3.0 with three quarters of the steps, and 43.0 ± 1.6 with all. No priority crops, or the former rates
and refinement intervals, each give 40.8. That is within the noise, and they were not tried on other styles, so they were not taken.

**Cost.** Over the five styles, a training takes 89 CPU-seconds instead of 65, against 120 on 09d6f8be. With 205 pairs the teacher alone takes 30 instead of 24, against 40.
The times on an idle machine were not measured again.

**The teacher's dots were not won back.** With 234 pairs and 8 seeds they have 66 ± 8 on 09d6f8be, 77 ± 7 with the shortened schedule, and 85 ± 4 now. Single seeds range from 43 to 116.
Steps are not the cause, and neither are the priority crops (87 without) or the refinement intervals (82 with the former). With a critic's rate of 0.02, or of 0.025 and the former crops and intervals, 12 of 14 seeds average 70,
but the other two exceed 200, so the rate stays at 0.015. On the one photo that was viewed for all seeds with 859 pairs, the dots of all three versions look alike (model-labelled).

## What stands in the way

- Products are about 40% of a step. The rest is Winograd's transforms, packing, and each shard's own preparation of the same weights, which is about an eighth.
- A drawing takes 8 ms on the shared machine against a limit of 1.3. Each of its tensors has 2 MB, which is twice the L2 cache.
- The work per pair is spread over forty scalar image functions, none above 2% of the training. It allocates about 12 GB of planes.
- Leasing that work to other machines was not built. Preparing a pair takes 12 ms, and would move 750 KB, which is 6 ms at 1 Gbit/s.
- A step cannot use more than four threads, and the search for groups is serial. Four threads take 37% more CPU time than one. That was not profiled on the idle machine.
