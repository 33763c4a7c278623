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

The cache belongs to the trainer of one base, so a new base starts without it. It has up to 47 MB, which the agent's budget for loaded bases does not count.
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

## What stands in the way

Both kinds of style again run at about two thirds of the float32 peak, and no routine but the products has more than 7% of a new style's profile. A kept style is now
almost only the fit, whose two passes through the U-Net are half of its operations. These gains are estimates from the profile.

| Option | Expected gain |
|---|---|
| No identity filters and no second pass of a source layer in the fit. The sampling has removed eight ninths of both in the fine layers. | 2 ms per style |
| Caching each deposit's own pass over the fixed crops | 5 ms per kept style, for 1.9 MB each |
| Winograd F(4, 5) along the rows of the sketch filters | 4% of a new style |
| Keeping the tapes of an idle agent | The first style after a pause took 155 ms against 110, and its tapes allocate over 100 MB. |
