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

## Result

8 new seeds of 5 mixes each. docs/performance.md has the bytes.

| Variant | Bits per weight | Blend error | Minus uncompressed, paired, ± one standard error |
|---|---|---|---|
| Compressed | 0.218 | 0.322 | -0.023 ± 0.011 |
| Uncompressed | 7.73 | 0.345 | |
| Untrained trunk | 0 | 0.331 | -0.014 ± 0.012 |

Both targets are met as stated, but the control meets them too. The gain of 0.30 over 0.37 on the tuning mixes was not a gain from training the trunk. This agrees with the studies behind the built-in model, where the heads do most of the
blending. Whether 0.3 bits per weight is free for a model that needs its averaged tensors remains open.

The pix2pix discriminator took 0.34 bits per weight at step 4, and its updates 2.5 times as much, as journal/delta-format.md predicts. With a step that cannot fit, its largest delta was 394,584 bytes and its largest update 398,509.
