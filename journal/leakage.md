# What leaves a studio

## Problem

Promise 5 had only an import test, the minimum of 200 sketches was a guess, and nobody had measured what a head or a trunk delta reveals.
docs/security.md has the final figures and defines the columns.

## The audit

A search for known bytes would miss a quantized image, so the audit allows instead of forbidding: every string and byte string that a node
receives or stores must be an expected ID, or recomputed from the initial weights and the studios' pairs. The coordinator accepts all three
negative cases, because they have the right shape and norm. The audit does not prove that the built-in trainer's own output is harmless. That is
the experiment's job. It also leaves out single integers, such as the backlog, and a last message that a closing connection cuts off.

## Leaks found by reading

| Leak under default settings | Fix | Rejected |
|---|---|---|
| A drop reason was an error's text, so it could hold a path, a diverged weight or a worker's output | A fixed list of reasons. The error goes to the agent's log. | Filtering at each source: only external trainers had that. |
| The page kept the account's token, and polled a port that any local user can take once the agent stops | On `http` it stores a session token, which ends with the agent | `sessionStorage`: the open tab still sends it. |
| After a crash, a command sent the owner's token to the stale address | The address file holds a session token | |
| The port was reused, so that user could leave a service worker on the page's origin | A new port at each start. It costs the bookmark; `https` keeps it. | A random name under `.localhost`: it may resolve to `::1`, where the port is free. |
| In a home that existed with mode 755, the store was readable by all | The state directory has mode 700 | |

The service worker was reasoned about, not demonstrated.

## The attacks

They treat `training.Trainer` as a black box, so they survived a rewrite of the head. The attacker runs the trainer on data sets from the
studio's exact distribution. Optimizing pixels through the trainer's gradients was not tried; a learned linear inverse and a search over
candidates stand in for it.

Each of my first versions understated the leak. Member AUC at 64 pairs:

| Mistake | With it | Without | Setting |
|---|---|---|---|
| Influences were centered on all candidates, outliers included | 0.61 | 0.71 | An earlier head that used 32 of the 64 pairs, so 0.75 was the maximum |
| Each column was scaled to variance 1, so one that a coarse quantizer rarely changes dominated | 0.51 | 0.72 | One mix, 512 shadows |
| The same | 0.60 | 0.78 | 24 mixes |

The second mistake made 24 mixes look safer than one. Doubling the shadows from 1,024 to 2,048 raised the true-positive rate from 17% to 23% and
informed inversion from 29% to 39% on the earlier head, so the attacks have not converged: every figure is a lower bound. The influence of a
sketch on a trunk delta is mostly noise. Averaging it over 16 reference data sets moved the outlier AUC from 0.46 to 0.59 and left the member
AUC at chance, which may say more about the attack than about the delta.

## The head's quantizer step

The step was 1% of the head's RMS, far finer than the sampling noise in most directions. Those directions carry no style, and they are what
identifies a sketch. Accuracy is from `sketchmix ablate --mixes 28`, on the method shortly before it was final:

| Step | Regional | Spectral | Style | Bytes |
|---|---|---|---|---|
| 1% | 0.289 | 0.289 | 0.133 | 2,310 |
| 5% | 0.285 | 0.284 | 0.134 | 1,922 |
| **15%** | 0.284 | 0.291 | 0.136 | 1,649 |
| 30% | 0.285 | 0.292 | 0.142 | 1,482 |
| 60% | 0.291 | 0.302 | 0.180 | 1,330 |

15% is the largest step that left the style error within 0.003. Its gain by itself, on the final method at 64 pairs:

| Observed | Step | Member AUC | True positives at 1% | Informed inversion |
|---|---|---|---|---|
| One head | 1% | 0.93 | 42% | 23% |
| | 15% | 0.72 | 5% | 13% |
| 24 heads | 1% | 0.95 | 50% | 44% |
| | 15% | 0.77 | 4% | 23% |

I expected 24 mixes to average the quantizer's error away. They did not for these attacks; one that models the quantizer may do better.

## Sketches per head

A head first left out the held-out pairs, so at 64 pairs it averaged 32. It now uses them. In a data set of 2,000, heads of 64
sketches instead of 256 (`-head-batches 4`) doubled informed inversion, from 6% to 12%. Membership stayed near chance (AUC 0.51 against 0.52),
because a smaller head also includes a given sketch less often.

## The minimum data set

The rule, chosen after the first measurements: an ordinary sketch is detected at most 5% of the time at 1% false positives, also from 24 mixes, and
inversion without the other sketches recovers nothing. 32 pairs fail it, and 64 meet it with no margin. No size that a trial could have hides an
outlier, so a higher minimum would not buy that: at 256 pairs it is still detected 45% of the time.

Not tried: the trunk deltas of 24 mixes (about 30 CPU-minutes), heads and trunk deltas together, and the larger models; clipping each sketch's contribution, or leaving out sketches far from the studio's style, which would address outliers; and calibrated
noise, whose budget dozens of mixes would use up.

# The GAN

Everything above concerns the retired models.

## Acceptance rule, fixed before the first measurement

A logo has 25 cells, 12 of them dark. It is recovered if 23 are right, which happens by chance 0.003% of the time. Logos are
planted in sketches and, separately, in photos. A data set size passes if:

1. no logo is recovered from 1 delta, from 8 deltas, or from the generator that a requester trains;
2. at most 60% of the cells are right on average in each of those;
3. the same estimator recovers at least half of the logos from 8 deltas of a control that trains on the planted pairs directly.

The minimum for a shared style is the smallest of 64, 128 and 256 pairs that passes at every measured image size. If photos
fail at 256 pairs, the rounds must use generated photos.

## Attempts

docs/leakage.md has the results: 64 pairs pass at every size, so the minimum is unchanged and the rounds keep the studio's photos.
The color models have only 8 logos per medium.

| Attempt | Result |
|---|---|
| A linear template per cell, with 8 planted pairs in the control | The control recovered 1 of 64 sketch logos and no photo logo from 8 deltas. Its zeros on the model meant nothing. |
| A search over simulated deltas, with one pair in the control | The control recovers 50% to 100%. |
| The first gray teacher, 250 epochs on 64 pairs | It redrew 78% of the cells of 4 logos. With at most 64 epochs it redraws 56% to 58%, on other data. |
| Cells of 1 pixel at 16 pixels | The control recovered 9 of 32 sketch logos, which fails condition 3. The run was repeated with 2-pixel cells. Neither run recovered a logo from an upload. |

The rule counts recovery, not detection. An observer who already has the logo ranks it above a random one up to 74% of the time.
Imitation of a style from trunk deltas was shown for a prototype and not repeated here; the documentation assumes that it works.

## Repeat on commit 2f516d2

No logo was recovered at any size, and at most 56% of the cells were right. The photo control at 256 pixels recovered 3 of 8 logos, one
fewer than before and than rule 3 requires, with 86% of the cells right. It was not rerun. Every other control passed.

## Repeat at 256 pixels, on commit 178d49d

One run with twice the trials, a number that was fixed beforehand: `--model sketch256-v2 --trials 4`, on the aligned marker style of
168 photos of the same collection. It took 17 minutes on 4 cores of a loaded host.

| Logo in | 1 delta | 8 deltas | Requester's generator | Private teacher | Control, 8 deltas |
|---|---|---|---|---|---|
| Sketch | 0/32, 51% | 0/32, 48%, AUC 0.51 | 0/16, 52% | 0/16, 51% | 15/16, 98% |
| Photo | 0/32, 49% | 0/32, 50%, AUC 0.70 | | | 9/16, 86% |

The photo control meets rule 3 by one logo. With the run above it has 12 of 24, exactly the required half, so the estimator is weak at
this size. The AUC of 0.70 is higher than any in the documented table. The run predates the later changes to the garment finder and the import.

## Deposits

A deposit is a trained network, so its estimator compares losses instead of gradients. **The first deposits failed the rule** at 16 pixels:
they copied what the teacher had memorized. Cells are the recovered logos and right cells from 1 deposit, and then from 8.

| Variant | Sketch | Photo |
|---|---|---|
| The final trunk and head of live rounds, under this estimator | 0/64, 54%; 0/32, 56% | 0/64, 52%; 0/32, 53% |
| First deposits | **1/64**, 60%; 0/32, 62% | 0/64, 57%; **1/32**, 58% |
| The teacher draws only mirrored photos (kept) | 0/64, 58%; 0/32, 60% | 0/64, 52%; 0/32, 55% |
| Mirrored, and always warped | 0/64, 60%; 0/32, 59% | 0/64, 55%; 0/32, 55% |
| Mirrored, and half the teacher's epochs | 0/64, 55%; 0/32, 54% | 0/64, 53%; 0/32, 54% |
| Mirrored, and the gray teacher clips outlying pairs (kept) | 0/64, 53%; 0/32, 52% | 0/64, 54%; 0/32, 52% |

Both changes together cost no quality (style error 0.204 against 0.211). They were selected on the data sets that docs/leakage.md reports for
16 pixels. The photo estimator first had an AUC of 0.3, which is a leak with the wrong sign: it assumed that the teacher draws a
photo's logo, and the teacher had learned to omit it.

### The same search on both methods

The table above omits the AUC, which showed a difference. These are 16 data sets at 16 pixels, so an AUC has a standard error of about 0.035.

| What the requester receives | Sketch | Photo |
|---|---|---|
| The final trunk and head of live rounds | 0.66 | 0.68 |
| A deposit | 0.57 | **0.76** |
| With four times the samples, all warped (8 data sets) | 0.54 | 0.75 |
| With noise on the teacher's photos | 0.60 | 0.73 |
| **With outliers clipped in the teacher's exterior loss too** | 0.53 | 0.66 |

I first suspected that the deposit memorizes its mirrored samples, which the search does not try. Searching mirrored pairs gave only 0.66. The
cause was the teacher: a logo misleads the outline detector, and the exterior loss, with its weight of 25, then memorized that photo. Clipping it
left the blends of `peak.json` as they were (3 failures of 300, from 4).

After later changes of the teacher the figures are 0.51 and 0.72, so the photo's is within noise of the live rounds', and not clearly below it.

At 128 pixels, 5 data sets gave an AUC of 0.67 for sketches with both methods, but a requester's generator had 55% right cells against 48%, with a
standard error of about 2 each. With 12 instead of 30 steps per pair the generator fell only to 54%, while the style distance of 64 pairs rose
from 0.055 to 0.072, so that was not kept.

### Marks of one drawing in the color models

Right cells are too coarse to tune on: with other logos the two methods had 53% and 54%. The amplitude is the mean ink of a logo's dark cells less
that of its light ones, in gray levels, after subtracting a model without logos. On other photos it is 0, so the teacher memorizes single pairs,
and not the mean of the logos. The marker style is also not the worst case: a teacher of a bare outline has nothing else to learn.
All at 128 pixels and 64 pairs, with 32 logos for the marker and 16 or 20 for the outline.

| Teacher | Marker: teacher | Its partners' generator | Outline: teacher | Its partners' generator |
|---|---|---|---|---|
| `-v2` | 9.4 ± 2.2 (58%) | 2.9 ± 1.0 (54%) | 41 ± 11 (65%) | 0.3 ± 0.1 (50%) |
| `-v3` before | 12.7 ± 2.6 (58%) | 4.4 ± 1.9 (53%) | 71 ± 10 (72%) | Not measured |
| Clip the narrow tone loss at each region's 85% quantile | 6.0 ± 2.0 | | 49 ± 9 | |
| Clip the wide loss too | | | 0.5 ± 0.7 | |
| Take the quantile of each crop's maximum | 4.6 ± 2.2 | 4.0 ± 1.6 | 1.1 ± 0.7 | |
| **And take it from the last 32 crops** | 7.5 ± 2.0 (55%) | 1.0 ± 1.7 (51%) | 0.3 ± 0.2 (48%) | −0.1 ± 0.1 (48%) |

- I blamed the critic for the third row. The cause was the wide loss of sparse styles, which I had forgotten.
- The quantile of all cells lost white buttons on a fill, which cover less than 15% of their region.
- A running quantile took 100 steps to rise, and a short training lost a belt.
- Squaring the factor gained nothing.

On 10 new styles the clipping moves the style distance from 0.068 to 0.071 and the pixel error from 0.348 to 0.349; single styles vary by 0.01.
Its CPU time is below the host's noise of 10%. It does not protect a mark that a sixth of the drawings have in one region.

From one deposit, 6 data sets of the marker give a sketch an AUC of 0.58 ± 0.05 and a photo 0.68 ± 0.06. Live rounds had 0.67 and 0.60, and the
earlier deposits 0.67 and 0.63. So a photo's is not shown to be lower. A color deposit still trains on every photo; omitting outliers is untried.

### Photos in the gray models

A photo's AUC from one deposit at 16 pixels, with a standard error of 0.03:

| Samples of the deposit | 24 new data sets | The 16 of docs/leakage.md |
|---|---|---|
| All photos | 0.62 | 0.70 |
| An oracle omits the planted pairs | 0.51 | |
| Each photo once, among 700 public procedural scenes | 0.62 | |
| Public scenes only | 0.60 | |
| Omit pairs with 1.7 times the teacher's median distance | 0.57 | |
| **Omit pairs with 3 times its median distance or exterior error** | 0.58 | 0.61 |

The oracle made me think that the deposit memorizes its photos, but public scenes refute that. The teacher still learns a little of a clipped
pair, and any unusual photo brings that out. The exterior error separates planted pairs best, mostly at 5 to 80 times the median. Public scenes
cost no quality (style error 0.209 against 0.200 at 16 pixels, 0.229 against 0.233 at 32), which a later design could use.

### Both methods with 512 logos

With 24 logos, a photo's AUC at 128 pixels was 0.68 against 0.60, which decided nothing. `sketchmix leakage` trains 2 teachers and 16 deposits for 8 logos. A cheaper
design needs one of each: eight runs share 64 clean pairs, each plants its logos in eight other pairs, and the other seven runs are its references. A throwaway driver
applied it to deposits and to the final trunk and head of a `-v2` mix, with 24 decoys per logo. The `-v2` critic, which the search does not read, had one pretraining run.

| Pixels | Logos of each kind | Sketch: deposit, `-v2` | Photo: deposit, `-v2` | Standard error |
|---|---|---|---|---|
| 16 | 512 | 0.526, 0.745 | 0.580, 0.717 | 0.013 |
| 32 | 256 | 0.573, 0.677 | 0.630, 0.728 | 0.019 |
| 128 | 512 | 0.615, 0.612 | 0.674, 0.667 | 0.013 |
| 256 | 512 | 0.535, 0.529 | 0.550, 0.539 | 0.013 |

The color models are equal to `-v2`, not better. After 256 logos the photo's gap at 256 pixels was 0.036, and I took it for real. The color rows precede the reward for folds,
which does not apply to a marker.

What remains passes through the teacher, so no change of the deposit's samples removes it:

| Deposit | Photo at 128 pixels, 128 logos, an earlier teacher | Photo at 256 pixels, 256 logos |
|---|---|---|
| As built | 0.639 | 0.557 |
| Every sample warped | 0.639 | |
| 1,200 steps instead of 2,000 | 0.632 | |
| Only photos that the teacher never saw | 0.613 | 0.538 |

**The next run of `sketchmix leakage` at 128 pixels failed the acceptance rule.** With 4 trials it recovered 1 of 16 sketch logos from eight deposits, and none from one deposit,
from the generator or from the teacher's own sketches. Chance would recover one among the 960 estimates at all sizes 3% of the time. No other size recovered any. The eight deposits have one teacher and the same
samples. The same search on eight `-v2` mixes was not run. A likely cause, untested: the experiment puts 8 logos in one region of 64 pairs, which is near the 15% that the clipping
lets pass. But in the unit test with a single logo, 1 of 12 data seeds also memorizes it. The next section has the cause.

### A pair set its own limit

The unit test had understated the fault. With the default 30 steps per pair instead of 10, the teacher memorized the single logo for 11 of 24 data seeds.

| Guess or attempt | Seeds that memorize, of the first 16 |
|---|---|
| No change | 7 |
| The critic rewards the logo, so hide that drawing from it | 6 |
| No gradient above twice the limit | 5 |
| And none in the neighboring cells | 1 |

A trace of the limits under the logo showed the cause. The history held the last 32 *crops*, so whenever the planted pair was five of them, the limit rose from 0.005 to its own
loss of 3. In two traces, about 20 such steps halved that loss. The limit fell again, but the teacher kept what it had learned.

The second measure is the amplitude of 64 logos, 8 per teacher, on 64 aligned pairs of real photos at 128 pixels. It subtracts the mean of the seven other teachers, and a
perfect copy has 255. The parentheses hold the largest amplitude. For the marker, noise alone reaches about 25. Each row but the indented ones adds to the row before.

| Teacher | Marker | Outline | Unit test, of 24 seeds |
|---|---|---|---|
| Before | 7.6 ± 1.3 (42) | 5.8 ± 2.9 (125) | 11 |
| One entry for each of 64 distinct pairs, without the own one, and separate histories for the backdrop | 7.0 ± 1.3 (47) | 4.7 ± 2.5 (134) | 0 |
| No gradient above the limit, instead of a scaled one | 1.8 ± 1.2 (31) | 1.6 ± 0.9 (51) | 0 |
| &emsp;And none in the neighboring cells | 0.0 ± 1.4 (23) | 0.1 ± 0.2 (7) | |
| &emsp;The 70% quantile | 2.2 ± 1.3 (36) | 0.2 ± 0.1 (7) | |
| **The tenth largest loss, instead of a quantile of the entries present** | 1.4 ± 1.3 (32) | 0.0 ± 0.2 (9) | |
| The same, with other pairs and logos | 2.8 ± 0.9 (20) | 0.0 ± 0.2 (5) | |

- Each of the three changes removes another case. A scaled gradient is small but always has the same direction, and the optimizer normalizes it. The 51 and the 25 after it were
  logos between trouser legs: few pairs show backdrop there, so three logos were most of that history.
- A zero gradient with the old history gave the marker 1.0 ± 1.1, so the dense style needs only that change.
- Masking the neighbors and the 70% quantile raised the marker's pixel error from 0.345 to 0.367 and 0.376, and were dropped.
- Updates had made it worse. After four, with 4 logos per teacher, the marker had 15.8 ± 3.0 (69). It now has −1.2 ± 1.1 (18).
- With 16 pairs and 320 steps, a logo on the garment was memorized for 9 of 12 seeds and one on the backdrop for 2. Now neither is for any. The test uses this setting.
- Cross-fitting and a median of teachers were not built. At 64 pairs they halve each teacher's data or double the cost, and photos that the teacher never saw had gained little above.

Quality is that of the teacher on 48 new photos, in one run per style. Fifteen of the 16 styles are freehand, and none was used to choose a variant. Their sheets at 256 pixels look
the same (model-labelled).

| Before, after | Style distance | Pixel error |
|---|---|---|
| 16 styles, 128 pixels, 64 pairs | 0.071, 0.069 | 0.507, 0.503 |
| 16 styles, 256 pixels, 168 pairs | 0.074, 0.074 | 0.444, 0.451 |
| 8 tuning styles, 128 pixels, 32 pairs | 0.054, 0.059 | 0.460, 0.455 |
| The same, 20 pairs | 0.070, 0.071 | 0.475, 0.469 |
| The same, 8 pairs | 0.130, 0.125 | 0.550, 0.567 |

The largest changes of the style distance are at 256 pixels: `negative` from 0.196 to 0.244, and `woodcut` from 0.144 to 0.083. `negative` improves at 128 pixels, from 0.185 to 0.158. A
fill for the darkest 10% or 13% of 168 garments scores the same as before. Alternating runs on 32 pairs took 14.8, 13.2 and 14.9 CPU-seconds before, and 14.2, 14.6 and 13.1 after.

`sketchmix leakage` ran with numbers of trials that were fixed beforehand, on the marker style of the collection's validation photos. Cells are recovered logos, right cells and AUC.

| Logo in, observed | 128 pixels, commit 10a05c2f | 128 pixels, 2a61f4df | 256 pixels, 2a61f4df |
|---|---|---|---|
| Sketch, 1 deposit | 0/128, 53%, 0.60 | 0/128, 51%, 0.51 | 0/64, 51%, 0.57 |
| Sketch, 8 deposits | 0/64, 53%, 0.62 | 0/64, 50%, 0.52 | 0/32, 49%, 0.55 |
| Sketch, requester's generator | 0/64, 52% | 0/64, 52% | 0/32, 50% |
| Sketch, private teacher | 0/64, 56% | 0/64, 54% | 0/32, 51% |
| Photo, 1 deposit | 0/128, 50%, 0.65 | 0/128, 51%, 0.54 | 0/64, 50%, 0.50 |
| Photo, 8 deposits | 0/64, 51%, 0.65 | 0/64, 52%, 0.56 | 0/32, 53%, 0.48 |
| Controls of sketch and photo | 64/64, 49/64 | 64/64, 49/64 | 32/32, 25/32 |

The old teacher also had no recovery here, so the counts do not show the gain, and the one earlier recovery was not reproduced. The amplitudes and the AUC, whose standard error is about
0.04 at 128 pixels, do show it. The marker's teacher is still slightly above chance. The requester's generators predate their shorter training.
