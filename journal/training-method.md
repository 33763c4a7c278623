# Training method

This entry is about the retired models, whose training commit 1dd2685 holds. gan-method.md describes the present ones.

## Problem

Averaging discriminators does not blend styles: in the PyTorch study its blend error was 0.96 to 0.99, where 1 is the
requester's own style. That study's replacement is a shared trunk with one style head per studio. This entry covers
its port to Go, which commit df9d445 holds. generator-design.md, trunk-design.md and outline-detector.md describe
what replaced it.

## What was built

| Stage | Who | Work | Leaves the studio |
|---|---|---|---|
| Pretraining, once | every studio | 300 MSE steps on its own pairs | nothing |
| 8 adversarial rounds | every member | 8 simultaneous steps of the probe and the trunk | the delta of 2,480 trunk weights |
| 4 head rounds | every member | mean statistics of 128 sketches, as a running mean | the delta of its 256 head values |
| Generator | the requester | 576 steps on all styles, then 96 on the blend's style vector alone | nothing |

Differences from the study:

- A round trains the trunk or the heads, never both, and the requester trains once, against the final version. The study
  trained all three in every round. So generator training is off the rounds' critical path, and a late member loses nothing.
- The learning rate decays per step instead of per round.
- Every 32nd pair is held out. A style's held-out error is the distance of its mean statistics from the head, relative to
  the head's norm.
- Other weights than the requested ones use the largest possible share of the refined blend and pure styles for the
  remainder, so a slider is continuous and ends at the pure styles.
- An image's noise and texture crop come from a hash of its photo, so a sketch does not depend on the other photos drawn with it.

## Measured

`go test ./internal/gan -run TestMixesBlendStyles -v -mix-count 15`: 2 to 6 synthetic studios of 400 pairs, deltas through
the real codec, scored by `internal/blendscore`. The cohorts are always studios 0 to n-1, so they cover only 6 style families.

- Blend error in the last 12 of these mixes: 0.20 to 0.35, median 0.28. The study's first method had 0.27 on its own styles.
- A 4-studio mix took 1.9 to 2.1 CPU-seconds without pretraining (`-bench Mix`), before the work in training-kernels.md.

## Known weaknesses

- In 1 of the 51 pure styles of those 12 mixes, a diagonal hatch of period 3 came out as speckle (mix 3, so the command
  above fails there). Its held-out error was 0.034, against 0.021 to 0.027 for the good styles: the head hardly sees the fault.
- Held-out errors are 0.03 to 0.11 after a quarter of the steps and 0.02 to 0.07 at the end. The convergence test (a fall of
  less than 0.03 in the last quarter) is therefore lenient, and the step count is fixed.
- A region that is empty in all of a studio's photos gets a head of 0, which is a wrong target for a requester who has that region.
- `warm_start` is neither produced nor used.
