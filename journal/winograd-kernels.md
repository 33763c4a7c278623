# Fewer products per training step

## Problem

A laptop's queue of training tasks sets p99 ([gan-peak.md](gan-peak.md)). At 32 pixels with AVX2, the indirect product of
[channel-kernels.md](channel-kernels.md) took 77% of a requester's time and 85% of a member's. Tuning the rest could not give
a factor of 2. Only fewer products could.

## Roofline

A distance step on one image has 15.6 million multiply-adds in convolutions and 4.8 million in Muon. That is 460 µs at the AVX2
peak of 88 GFLOP/s, and the step took 537. Layers of 3×3 with stride 1 are 71% of those convolutions, and 56% of a generator's step.

Inner loops on one vCPU of a shared Zen 5, in vector multiply-adds per ns. The low values occur while a neighbor uses the core.

| Loop | Rate |
|---|---|
| Registers only: `VFMADD`, `VDPBF16PS`, `VPDPWSSD` or `VPDPBUSD` | 5.5 to 5.7 |
| A tile of 32 columns | 4.9 to 5.6 |
| A tile of 16 columns, with a load for each | 3.5 to 5.3 |
| AVX2, float32 | 4.5 to 5.5 |
| AVX2, `VPMADDWD` and `VPADDD`, which do twice the work | 3.4 to 4.4 |

## Changes

Each was switched off alone. The variants alternated every 50 steps in one process, and the table has the median of 60 ratios,
at 32 pixels. Separate processes were too noisy: one variant's time varied by a factor of 1.6.

| Change | Distance step, AVX2 | With bfloat16 | Generator step, AVX2 | With bfloat16 |
|---|---|---|---|---|
| Winograd F(4×4, 3×3) in float32, for the forward pass and both gradients | 1.51 | 1.10 | 1.29 | 1.08 |
| Muon iterates on the smaller side of a wide matrix | 1.16 | 1.17 | 1.02 | 1.01 |
| The noise planes are cropped and mixed in vectors | | | 1.08 | 1.11 |
| One routine for the sketch filters with their rectifier and pooling, and one for their gradient | 1.00 | 1.00 | 1.08 | 1.07 |
| A blur takes one pass, with taps per channel | 1.01 | 1.01 | 1.06 | 1.08 |
| The activation and the residual sum are part of the convolution | 1.01 | 1.00 | 1.02 | 1.02 |

Two more were timed in separate processes, as the fastest of 32 runs:

- A head's step computed the gradients of the frozen kernels only to get those of their gains. These also follow from the
  outputs, which gains 1.24 with AVX2 and 1.35 with bfloat16.
- Allocating gradients on first use and never clearing them, longer rows in per-channel products, one conversion per crop, and
  keeping padded inputs gained at most 5% at 16 pixels together, and nothing at 32. They halve a loaded network's memory.

The mathematics is the same. After 8 adversarial steps in float32, no weight differs from the old code's by more than 4e-6.

Whole tasks of `BenchmarkMix` with the step counts of 3d0b470, in ms, alternately: the median and the worst of 9 runs, or of 3 at 128 pixels.

| Pixels, task | AVX2, before | After | With bfloat16, before | After |
|---|---|---|---|---|
| 16, member | 75, 84 | 60, 80 | 63, 66 | 50, 58 |
| 16, requester | 135, 147 | 101, 140 | 100, 110 | 73, 86 |
| 32, member | 790, 1,126 | 504, 670 | 415, 428 | 260, 333 |
| 32, requester | 1,191, 1,337 | 584, 785 | 488, 528 | 333, 373 |
| 128, member | 4,969, 6,735 | 3,133, 3,277 | 2,879, 2,930 | 2,467, 2,494 |
| 128, requester | 5,533, 6,116 | 3,424, 3,611 | 2,982, 3,009 | 2,516, 2,585 |

## Wrong guesses

- Fusing the activations was expected to matter, and so were the small changes above, at about 13% together. At these sizes a pass over a tensor costs under 1 µs.
- Winograd was dismissed earlier for its transforms. They take 9 to 14% of a step. At 16 pixels with bfloat16 it only breaks even.
- With bfloat16, the distance step gained most outside the kernels: Muon multiplied 64×64 matrices for one gate of 32×64 weights.
- Blocks of 128 to 1,024 tiles times channels differ by a few percent at most. 512 suits an L2 cache of 512 KiB.

## Not built

Products are now 55 to 65% of a step with AVX2, and no other routine exceeds 4%. These gains are estimates from that profile.

| Option | Expected gain |
|---|---|
| int16 products with AVX2 for the strided and pointwise layers | 5 to 7%, after finding each tensor's scale and packing it |
| Winograd F(4×4, 2×2) for the input layer | 4% with AVX2 |
| Winograd F(4, 5) along the rows of the sketch filters | 3.5% of a generator's step |
| Keeping a frozen layer's transformed weights | About 1% of a requester's time |
| Reusing Muon's transform for two steps | 7% of a distance step, but it changes the mathematics |
