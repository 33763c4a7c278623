# External trainers and large deltas

## Problem

A studio brings its own GAN. The targets were 0.3 bits per weight or fewer on 370,000 weights, with a blend error within 0.03 of uncompressed training, and a
2.8-million-weight discriminator within the budget. journal/remote-executors.md covers the lease protocol.

## Interface

Tensors travel as safetensors inside JSON messages, so the Python client needs no protobuf runtime. Base64 costs a third more bytes, on loopback.

The agent cannot run an external generator. Exporting it only would have left `draw`, the designer's page and the simulator's scorer without a result, so drawing is a third kind of task.

A task's last error becomes the reason that the cohort is told when a studio leaves a mix. A Python exception can quote a file name or data, so the agent logs the text and passes on a fixed sentence.

## A coarse step discarded whole deltas

The example's test trained 2 steps per round. Its mix completed, and its largest upload was 445 bytes: every trunk delta was 0. The codec had been measured on normal deltas,
where a step of 4 RMS keeps the 5% of values above 2 RMS. A few Adam steps with a consistent gradient move every weight by about the same amount, so no value reaches 2 RMS. A scalar tensor has the same
fault at the default step of 2.

The encoder now lowers a tensor's step until the values that survive hold 1/16 of its squared norm. It is not a rare case. In a NumPy model of the quantizer, over 8 rounds of the final example at one studio:

| Rule | Step of the largest tensor, in RMS | Gain (projection on the exact delta) | Cosine |
|---|---|---|---|
| Step 4 | 4 | 0.00 | 0.00 to 0.03 |
| Step 4, lowered | 3.4 to 3.8 | 0.15 to 0.21 | 0.28 to 0.33 |

So at 0.22 bits per weight the trunk moves about a fifth as far as its trainer asked. Error feedback would recover the rest over many rounds. It was not built: the plan has 8 rounds, and the scorer below could not have shown a gain.
The rule does not apply when the budget forces a coarser step.

## Tuning the example

Mean blend error. The first three rows are the same 5 mixes, compressed, where the built-in model scored 0.29. The rest are 10 other mixes, uncompressed unless noted.

| Change | Blend error |
|---|---|
| First version: 4 layers, learning rate 2e-3 | 0.65 |
| Half the filter norm in the two deep layers, a pixel loss, no empty region, and step 4 on all layers | 0.49 |
| With 200 pretraining steps and a larger batch (dropped) | 0.51 |
| The second row on the other mixes: compressed, uncompressed, untrained trunk | 0.44, 0.87, 0.37 |
| Learning rate of 0.1 / filter size | 0.41 |
| With 64 more steps for a new probe (dropped) | 0.64 |
| Energy divided by the heads' mean square, without those steps (chosen) | 0.30 |

The fourth row would have met the target by a wide margin, for the wrong reason: training harmed the model, and compression removed most of the training. The control with an untrained trunk showed it.
Two of those mixes, and one with the longer probe, had a retrieval of 0. The probable cause is that the statistics grow as the trunk trains, until the energy outweighs the losses that keep a sketch in range. No such mix was seen in the 10 after the energy was made relative.

Wrong guess: a better probe would help, as it did in the first studies.

## First result, from a test that could not fail

The example on 8 new seeds of 5 mixes each, with experiments/compression.py as of commit 57b2cd1.

| Variant | Bits per weight | Blend error | Minus uncompressed, paired, ± one standard error |
|---|---|---|---|
| Compressed | 0.218 | 0.322 | -0.023 ± 0.011 |
| Uncompressed | 7.73 | 0.345 | |
| Untrained trunk | 0 | 0.331 | -0.014 ± 0.012 |

Both targets are met as stated, but the control meets them too. The gain of 0.30 over 0.37 on the tuning mixes was not a gain from training the trunk. This agrees with the studies behind the built-in model, where the heads do most of the
blending. Whether 0.3 bits per weight is free for a model that needs its averaged tensors was left open.

The pix2pix discriminator took 0.34 bits per weight at step 4, and its updates 2.5 times as much, as journal/delta-format.md predicts. With a step that cannot fit, its largest delta was 394,584 bytes and its largest update 398,509.

## A test that can fail

experiments/conditional.py moves the style heads into an averaged embedding, so the blend needs the compressed deltas. It also measures the trunk's loss on held-out pairs, against fakes that are equal
in all variants. Seeds depend only on the data and the version, and the cohorts are disjoint, so runs are paired and nobody skips.

Considered and not run: an initial trunk with collapsed filters. A random trunk is a good one, so quantization noise alone could have repaired it.

### Remedies, in a NumPy model of the quantizer

The example's trunk after 8 rounds, on two tuning cohorts. Bits are the levels' entropy. Gain and distance compare the total change with the exact one.

| Deltas | Bits per weight | Held-out loss | Gain | Distance |
|---|---|---|---|---|
| None | 0 | 1.93, 1.96 | 0 | 1 |
| Exact | 32 | 0.52, 1.09 | 1 | 0 |
| Step 4, as it was | 0.21 | 1.57, 1.65 | 0.22 | 0.86 |
| Step 4, scaled to the exact delta's norm | 0.21 | 1.28, 1.51 | 0.37 | 0.85 |
| Step 4 with error feedback | 0.17 | 0.93, 1.38 | 0.61 | 0.84 |
| Stochastic rounding | 0.28 | 0.63, 1.19 | 0.82 | 2.03 |
| **Step 4, scaled to a gain of 1 (chosen)** | 0.20 | 0.51, 1.08 | 0.87 | 1.70 |
| Steps 1, 2, 3 and 5 by layer | 0.28 | 0.56, 1.14 | 0.76 | 0.59 |
| Those with error feedback | 0.24 | 0.58, 1.12 | 0.86 | 0.53 |
| Those, scaled to a gain of 1 | 0.26 | 0.49, 1.13 | 0.94 | 0.98 |

So the first result hid a real loss: the trunk made under 40% of its progress. The harm was the shrinkage, not the noise.

Wrong guess: error feedback would be the remedy. It delivers a value several rounds late, and the plan has 8. It would also keep a float vector per mix, 1.3 GB for pix2pix in 114 cohorts.
The gain correction keeps no state and changes only the step in the payload's header.
Wrong guess: the distance between the weights would measure the harm. The chosen rule doubles it and has the best loss at its size.
Steps by layer work too, but each model would need its own tuning.

| Other models, one run each | Exact | As it was | Error feedback | Gain of 1 |
|---|---|---|---|---|
| The embedding at step 5: mean head error | 0.5% | 17% | 10% | 0.9% |
| pix2pix at step 4, cohort of 2: held-out loss (1.42 untrained) and accuracy, on the exact run's fakes | 0.005, 99.9% | 1.42, 74% | | 0.012, 100% |
| Independent weights, one member who solves them exactly in each round, step 4.2: RMS error after 12 rounds, from 1 | 0 | 0.85 | 3.9 | 1.0 |

The last row is the price. Where no weight can compensate for another, scaled values overshoot, and neither rule converges at this step. A per-member row is such a case, so it gets no correction.
A tensor with a gain of 0.8 or more keeps its step. The built-in model's medians on 20 held-out mixes moved from 0.433 to 0.438 (regional) and from 0.483 to 0.479 (spectral).

### Result, through the agents and the codec

12 mixes on 3 new seeds, with the steps fixed beforehand. Differences are paired, ± one standard error.

| Deltas | Bits per weight: trunk, embedding | Blend error | Held-out loss | Head error |
|---|---|---|---|---|
| Uncompressed | 7.74, 6.65 | 0.370 | 1.20 | 1.0% |
| Compressed by the encoder of commit 57b2cd1 | 0.21, 0.20 | +0.081 ± 0.037 | +0.44 ± 0.05 | 18% |
| Compressed with the gain correction | 0.21, 0.18 | +0.002 ± 0.007 | -0.02 ± 0.04 | 1.6% |
| Zero | 0 | +2.32 ± 0.12 | +0.69 ± 0.08 | 100% |

The earlier encoder misses the target, and the present one meets it. The blend error tests the embedding and the loss tests the trunk: no variant has a blend that needs a trained trunk.
The example itself was not scored again.

## Time at peak

The first figures multiplied a task's bytes and CPU time over all rounds of all mixes. `--synthetic-delta-bytes` could not check them, because it has no compute and a laptop's slot was the limit. So experiments/peak.py replays both.

| Model | Derived | Replayed | Rounds that the busiest laptop joined |
|---|---|---|---|
| The example | 21 min | 10.4 min | 126 of 560 |
| pix2pix | 52 min | 15.6 min | 140 of 560 |

The derivation was 2 and 3.3 times too high, because it allowed no skip. The host was overloaded during both runs, but that laptop's sleeps alone are 95% and 92% of them.
An earlier run of the example was stopped after 6 minutes, because all the simulation's processes together were getting half a core.
The replayed sizes and CPU times are those of the first result's runs, and the pix2pix replay used that encoder. Its real deltas are now 8% smaller.

## The built-in method as the example

The first example and its experiments matched feature statistics at 16 pixels. Commit `1dd2685` holds them. The new example was
judged by eye and by its own relative error (1 is blank paper), on two aligned styles of real photos, in one process, one run each.

| Version | Teacher | Partner's generator | Sketches | CPU time |
|---|---|---|---|---|
| RGB input, Adam, a clamp that passes some gradient | 1.0 | 0.35 | Checkerboards, and ink on the backdrop | 133 s |
| The public garment finder, Muon, a hard clamp, a distance over 2x2 positions, a pixel loss for the teacher | 0.30 | 0.15 | Both styles are recognizable, and the blend is one medium line | 181 s |

The five changes were not measured separately. The port of the built-in generators differs from Go in at most 0.04% of the pixels, by
at most 2 levels, on three photos per model.

## Heartbeats

A trainer that holds the GIL cannot send heartbeats. A helper process would have fixed only new clients. Instead, silence costs a
lease only while another trainer is idle, because losing it gains nothing otherwise.
