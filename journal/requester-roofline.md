# The roofline of a requester's work

## Problem

One-slot laptops set the peak's p99. Each trains about 20 new styles and verifies about 25 kept ones ([peak-with-deposits.md](peak-with-deposits.md)).
All figures are for `sketch256-v3` with real photos, on one vCPU of a shared Zen 4, which has no cycle counter. The CPU time of the same code varied by a factor of 1.7.

## Roofline

The core does 112 GFLOP/s in float32 and about 205 in bfloat16, and copies 110 GB/s in L2 and 88 in L3. Executed operations are the tape's count of
convolutions after Winograd's savings, plus the Gram matrices, Muon and the Hartley transforms from their shapes. Times are from the quietest runs.

| Part | GFLOP before | At the float32 peak | Measured | GFLOP now | At the peak | Measured |
|---|---|---|---|---|---|---|
| Fit | 2.5, of which about 1.65 were needed | 22 ms | 35 ms | 1.35 | 12 ms | 15 ms |
| Steps, with their encoded batches | 12.2 | 109 ms | 192 ms | 6.7 | 60 ms | 89 ms |
| Verdict | 0.9 | 8 ms | 14 ms | 0.4, or 0 for a kept style | 4 ms | 6 or 0.4 ms |
| **New style** | 15.6 | 139 ms | 199, 229, 231 ms | 8.45 | 75 ms | 110, 111, 116 ms |
| **Kept style** | 3.4 | 30 ms | 41, 44, 48 ms | 1.35 | 12 ms | 18, 18, 19 ms |

The last two rows are medians of three alternating runs. Under more load, five such pairs had ratios of 0.49 to 0.75 for a new style and 0.34 to 0.51 for a kept one,
and three pairs with AVX2 0.42 to 0.76 and 0.46 to 0.47. A step moves an estimated 14 MB through L2, which is a fifth of its time.

The work already ran at up to 70% of the float32 peak, so better kernels could give at most 1.4 times. The gains had to come from fewer operations.

## Each change by itself

CPU time relative to the previous row, in three runs. All versions ran at once on one core, so they had the same neighbors. Alternating runs could not resolve 5%.

| Change | New style | Kept style |
|---|---|---|
| The fine layers' least squares use every third row and column | 0.95, 0.94, 0.99 | 0.71, 0.73, 0.67 |
| The generator starts from the predicted tone, and takes 100 steps instead of 200 | 0.63, 0.61, 0.69 | 1.01, 1.10, 1.02 (unchanged code) |
| Layout features are copied without calls | 0.99, 0.99, 0.97 | 0.90, 0.98, 1.00 |
| The verdict uses the fit's 20 crops and their embeddings, instead of 24 of its own | 0.93, 0.97, 0.96 | 0.81, 0.85, 0.81 |
| The verdict's sketches of a kept generator are cached | 1.01, 1.01, 1.09 | 0.74, 0.74, 0.76 |

The cache belongs to the trainer of one base, so a new base starts without it.
Each verification still fits the head to its mix's average, and compares the cached sketches with that discriminator.

## Fewer steps

A generator spent its first steps on learning the outline, which the discriminator already predicts. The sum of the projection's taps for the tone channel is a
pointwise layer, and now starts the ink. Style distance and detail, the blurred pixel error, are against the partner's teacher. On 10 tuning styles, with 2 seeds:

| Training | Style distance | Detail |
|---|---|---|
| 200 steps | 0.0422 | 0.1267 |
| 100 steps in two passes, with a momentum of 0.5 | 0.0444 | 0.1291 |
| And ink from a least-squares fit on 16 crops | 0.0420 | 0.1280 |
| **Or ink from the projection** | 0.0425 | 0.1271 |

A second set of 12 styles showed twice the ink on the backdrop, so the blank paper loss has 2.5 times its weight, and that set became tuning styles. A third set of 12
was scored only with finished candidates. With 8 seeds, its style distance went from 0.0503 to 0.0521 and its detail from 0.1722 to 0.1716. Two sets of 4 seeds differ by up
to 0.0015, but every set rose by about 0.002, so that cost is real. Most of it is one style with wide bands (0.115 to 0.140), whose teacher is already poor. On the sheets
hatches, stripes and lines look the same. Stipple is slightly grayer, with faint specks beside the garment.

On all 34 styles, the owner's verdict marks the same 9 with either training. Both reuse 34 generators of 34 in another cohort, and both mark 101 of 102 generators
that are verified against another style's discriminator.

## Failed

| Attempt | Result |
|---|---|
| The short training for the generators that a deposit's critic learns from | Style distance 0.0548 against 0.0519, and 0.0550 with twice the runs. Deposits keep the full training. |
| The short training at 16 pixels; its start and tuning with 200 steps at 32 | Blend error 0.431 against 0.421; style error 0.269 against 0.249. The gray models are unchanged. |
| Fixed crops for a gray model's fit | The error relative to an unaveraged trunk was 1.064 against 1.049 over 24 seeds, and a test's limit of 1.1 failed. |
| Whitening the decoder's inputs before Muon; 5 or 2 Newton-Schulz iterations | Within 0.0012 at 100 steps. I had again guessed bad conditioning. |
| Updating the block, or using the critic, in every second step | Style distance 0.0449 and 0.0443 against 0.0422 |
| 120 steps | 0.0452 against 0.0459, for a fifth more steps |
| 4 crops of 32 pixels per step; no critic in the first 30% | 0.0462 and 0.0453 against 0.0457. They would save an estimated 11% and 4% of the steps' time, and were not checked on new styles. |
| A fit on 32 crops of 24 pixels | Detail 0.1291 against 0.1267, and 0.1273 with the sampled pixels of whole crops |
| Sampling the coarse layers' pixels too | Detail 0.1281 against 0.1273 |
| Both passes over 10 batches at a time, which stay in L3 | 1% faster, and style distance 0.0475 against 0.0464 |
| `protectBlankPaper` in vector kernels | No gain in five runs |

## The second round

The method of scoring is that of [deposit-roofline.md](deposit-roofline.md), and the processor a shared Zen 5.

**The cost of 100 steps was no noise.** At 128 pixels, where it had been scored, it is 3 to 4%. At the model's 256 it is 10 to 17%. With 8 seeds that no tuning had used:

| Requester; deposits | 14 tuning styles: distance at 256; 128; detail | 10 other styles | Marked poor, of 192 |
|---|---|---|---|
| 2f407166, 200 steps; earlier | 0.074; 0.049; 0.111 | 0.073; 0.045; 0.095 | 2 |
| 09d6f8be, 100 steps; earlier | 0.087; 0.051; 0.113 | 0.081; 0.047; 0.096 | 0 |
| Now; earlier | 0.083; 0.050; 0.115 | 0.076; 0.047; 0.096 | 0 |
| **Now; present** | 0.075; 0.049; 0.106 | 0.072; 0.043; 0.096 | 0 |

With present deposits the loss is won back on average, and with earlier ones about half of it. Wide bands and waves are still 15% worse than with 200 steps, and a pocket 28%. The 10 styles
served to check the last decisions, but not the search. On a sheet of 6 styles, 2f407166 and the present code look the same (model-labelled).

CPU time in ms of three runs, with 09d6f8be at the same time on another core of a busy host:

| Style | GFLOP before; now | AVX-512 before | Now | AVX2 before | Now |
|---|---|---|---|---|---|
| New, without random strokes, as 7 of the peak's 10 are | 8.45; 5.5 | 125, 118, 117 | 79, 80, 66 | 216, 180, 187 | 139, 121, 121 |
| New, with random strokes | 8.45; 8.8 | 130, 145, 141 | 125, 127, 121 | 201, 230, 223 | 233, 226, 211 |
| Kept | 1.35; 0.7 | 16, 18, 16 | 10, 11, 10 | 32, 27, 31 | 20, 16, 16 |

On an idle Zen 3 with AVX2, in three alternating runs of two processes, those rows went from 159 to 179 ms to **97 to 109**, from 164 to 212 to **155 to 169**, and from 25 to 27 to **13 to 14**.
Its peak of 102 GFLOP/s would take 54, 86 and 7 ms. New tapes added 34 to 101 ms before and 31 to 39 now, and flushed caches or a returned heap at most 18.

| Change | Gain by itself | Quality |
|---|---|---|
| An evolution strategy chose the rates, momentum and loss weights, from about 7,900 trainings. | 84 steps instead of 100 | 0.082; 0.050; 0.112 against 0.089; 0.051; 0.112 |
| A style whose spectrum has a contrast below 0.08 gets flat noise planes, one sketch per step and no spectral loss. | About a fifth of a step, and 80 steps | At equal steps 0.056; 0.031; 0.085 against 0.061; 0.032; 0.086 |
| The other styles get 120 steps instead of 90. | Costs a third more steps | Up to 10% for hatches and patterns |
| Each deposit's side of the fit is cached, the coarse layers use every second row and column, and large batches are convolved in groups. | A kept style: 0.69 | Within 0.0015 in detail |
| The verdict reuses the fit's encoding, the critic's features of a batch are stored, and the blank paper terms are vectors. | Not separated; 0.79 with the first row at 90 steps | The same mathematics |
| A step copies its stored features first. | 0.98, 0.98, 0.97 | The same |

The two caches of a base have up to 84 MB, which the agent's budget for loaded bases does not count.

### What the search broke

- It lowered the initial noise until a grid of dots faded away in 3 of 20 runs. None of 20 faded with more initial noise, which now only the hatches get.
- It asked for crops on the garment only. Then 4 to 6 of 112 generators of bold pens drew a checkerboard in the backdrop's far corners, which they had never seen. The mean scores of the tuning styles did not
  show it, and one held-out style did. With every eighth crop in a corner, the most ink on a backdrop fell from 2.2 gray levels to 0.3.

### Why a task is slower in an agent

One process repeated a new style under each condition. These are medians of seven, in ms, from three runs of each version.

| Condition | 09d6f8be | Now | Page faults before; now |
|---|---|---|---|
| Warm | 139, 144, 158 | 120, 128, 136 | 2,200; 1,800 |
| The caches are flushed first. | 141, 128, 113 | 124, 109, 129 | |
| The heap was returned to the system. | 146, 164, 119 | 126, 144, 124 | 1,200; 1,800 |
| **And the tapes are new.** | 210, 226, 182 | 169, 176, 177 | 25,600; 15,100 |

Only new tapes count, and only for the first style after a pause. The rest is the host: the same loop of multiply-adds ran at 83 to 182 GFLOP/s within one minute.

### Failed in the second round

| Attempt | Result |
|---|---|
| Sampling the stored crops by their contrast | Within 2% |
| Freezing the block in the first or the last third; no critic in the first quarter | 2 to 3% of style distance, as much as the steps that they would pay for |
| 1 crop per step with 144 steps; 3 crops of 32 pixels | 6% worse at 256 pixels; stripes 0.153 against 0.097 |
| A fit on 12 or 8 crops | Detail 0.001 or 0.005 worse |
| The spectral loss in every second step | 1.6% worse, for 2% of the time |
| A second search for the styles without random strokes | It overfitted: 0.070 against 0.063 on other styles. |

## What stands in the way

No routine has more than 11% of a new style's profile with AVX-512. With AVX2 the products have 44%, and run at about 100 GFLOP/s, which is near that peak. So AVX2 takes 1.5 to 1.9 times as long, and only fewer
products would help. The styles of one requester share only the conversion of its crops, which is about 3%: every later value depends on the partner's weights. These gains are estimates.

| Option | Expected gain |
|---|---|
| Winograd F(4×4, 2×2) for the input layer | A tenth of a deposit's step with AVX2, and 4% of a new style |
| No identity filters in the fit | A tenth of a kept style |
| Winograd F(4, 5) along the rows of the sketch filters | 4% of a new style |
| Keeping the tapes of an idle agent | 45 ms of the first style, for 55 MB |
