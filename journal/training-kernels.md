# Training kernels

This entry is about the retired models, whose training commit 1dd2685 holds. gan-method.md describes the present ones.

## Problem

The busiest laptop's training time sets the p99 of a mix. The PyTorch reference needs 11 to 13 CPU-seconds per 4-studio mix.
The targets were 8 times less, and a whole step at 50% or more of the FMA peak.

All figures are from one vCPU of an AMD EPYC (Zen 5) with 32 vCPUs, while other jobs kept the load average between 20 and 120.
The median of the same code moved by up to 60% within minutes, and separate benchmark processes could not rank changes of 5%.
So each gain below is a paired ratio: both commits were linked into one program and ran alternately, 150 times 3 steps each,
and the figure is the median of the 150 ratios. `go test ./internal/gan -bench Step` and `go test ./internal/nn -bench .`
give the absolute times.

The sections up to "Result" measure the first method, a convolutional generator with batch normalization. Commit 53b2d07 holds it, with
its normalization and dense pooling kernels and the benchmark `Mix`. Those were removed when the method stopped using them.

## Roofline

| Limit, from loops of inline assembly | Measured |
|---|---|
| Clock | 3.0 to 3.4 GHz |
| 512-bit FMA | 160 to 213 GFLOP/s, depending on the host's load; 211 is used below |
| Read from L1, L2, L3 | 289, 110, 70 GB/s |
| Write to L1, L2, L3 | 133, 98, 68 GB/s |

A style step is 5.7 million vector FMAs (183 MFLOP) with direct convolutions: 870 µs at the peak. Its tensors take about 4 MB,
against 1 MB of L2, and one pass over a 16-channel tensor in L3 takes 4.4 µs.

## Layout: the batch in the lanes

The first plan was NHWC, with 16 channels in a register. It fills the register only in the 16-to-16 layers. The 16-to-1 output
layer, the gradients of the sketch and of the 3 textures, and the masks and regions would each have needed a kernel of their own
or wasted most lanes. That was reasoned, not measured.

Instead a vector is one pixel of one channel in the 16 images of a batch, and a tensor is a list of padded planes. Any channel
count fills the lanes, a per-image scale is an ordinary vector, and Winograd's transforms need no shuffles. AVX2 and NEON run
the same routines on 8 or 4 lanes at a time, so each routine is defined once for all three instruction sets. The costs: the
batch size is fixed at 16, drawing one photo costs as much as 16, and weight gradients end with a sum across lanes.

## Changes

Time relative to the previous row. The first version had direct convolutions from one 4×4 register tile and a separate pass for
each element-wise operation.

| Change | Style step | Adversarial step | Style step, AVX2 |
|---|---|---|---|
| Winograd F(4×4, 3×3) in all three passes | 0.652 | 0.729 | 0.643 |
| Activation and pooling in one pass, in strips that keep the regions in L1 | 0.939 | 0.916 | 0.921 |
| Images and texture crops transposed in registers | 0.961 | 0.993 | 0.993 |
| Filters packed four outputs at a time | 1.009 | 0.953 | 0.993 |
| Next rows prefetched during the Winograd multiplications | 0.960 | 0.906 | 0.961 |
| Shared subexpressions in the transforms (144 operations and 60 loads per input tile, from 192 and 132) | 0.959 | 0.974 | |
| Direct convolution for 3 channels, Winograd from 4 | 0.984 | | |

Tried and dropped:

| Attempt | Style step | Adversarial step |
|---|---|---|
| Prefetch of the next strip while pooling | 0.996 | 1.000 |
| Prefetch 4 KB ahead in the element-wise kernels | 1.001 | 1.004 |
| Tensors in huge pages; it needs manual memory management and Linux | 0.987 | 0.976 |
| 8 pixels instead of 4 per iteration of the pooling gradient | 1.001 | 1.015 |
| Pooling strips of 24, 72 and 136 pixels instead of 40 | 1.002, 1.013, 1.015 | |

A wrong guess: the transforms seemed bound by their stores to L2, so the first version computed each matrix row by itself.
With the arithmetic removed, the input transform fell from 9 to 4.5 µs, which showed that it was not.

## Result

µs per step as 5th percentile / median / 90th percentile. GFLOP/s counts direct convolutions, at the median.

| Step | First version | Now | GFLOP/s now |
|---|---|---|---|
| Pretraining | 931 / 1,092 / 1,342 | 550 / 650 / 808 | 207 |
| Adversarial | 2,320 / 2,707 / 3,065 | 1,193 / 1,521 / 1,829 | 193 |
| Head | 170 / 177 / 206 | 96 / 103 / 118 | 235 |
| Style | 1,224 / 1,447 / 1,833 | 682 / 869 / 1,083 | 211 |
| Blend | 1,054 / 1,146 / 1,390 | 600 / 680 / 807 | 201 |
| Style, AVX2 (`GODEBUG=cpu.avx512f=off`) | 2,273 / 2,419 / 2,965 | 1,162 / 1,231 / 1,540 | 149 |

That is 91 to 111% of the FMA peak in direct-convolution terms, which Winograd can exceed. The style step executes 1.9 million
FMAs outside the transforms, which is 33% of the peak at the median and 42% at the 5th percentile.

CPU-seconds per 4-studio mix without pretraining, on one thread, in three alternating runs:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| PyTorch reference | 15.0 | 14.4 | 10.5 |
| First version | 2.29 | 1.97 | 1.88 |
| Now | 1.23 | 0.77 | 1.05 |

The ratio to PyTorch is 10 to 19. The two do the same training steps, except that PyTorch also updates the heads in the 8
adversarial rounds, and Go also runs the delta codec and the held-out measure.

NEON passes the same comparisons with the Go reference under `GOARCH=arm64 go test -exec qemu-aarch64 ./internal/nn/...`.
Its speed is unmeasured. The Go reference, which an x86 processor without AVX2 would run, takes 73 ms per style step.

## Pooling over many regions

A revision of the method pools the whole batch over 48 regions in the first trunk layer and 16 in the second. Dense pooling
then took 47% of a style step, at half of the FMA peak. Strip lengths from 8 to 136 pixels and a wider tile changed nothing.

A pixel of one image lies in 7.7 of the 48 regions on average, but a vector of 16 images is nonzero in 43% of them, and a run
of 4 vectors in 57%. So skipping zero vectors could at best have halved the work. `nn.MomentPool` instead transposes one row
at a time so that 16 channels are in the lanes, and visits a list of the nonzero weights. The list is built once per batch.

| Sparse against dense pooling, on a draft of that revision | AVX-512 | AVX2 |
|---|---|---|
| Style steps of 3 members on one batch | 0.701 | 0.631 |
| Style step of 1 member | 0.780 | |
| Head step, which uses the list only once | 0.882 | 0.937 |

## What remains

| Part of a 16-to-16 convolution, tensors in L2 | Best time | Floor |
|---|---|---|
| Point multiplications | 23 µs | 22 µs (FMA) |
| Point correlations, with the sum across lanes | 31 µs | 22 µs (FMA) |
| Input, output and gradient transforms | 6.0, 4.7, 4.7 µs | 4.4, 2.5, 4.0 µs (loads and stores alone) |

- The 16-to-1 convolution loads one vector per FMA and takes 15 µs against a floor of 6. Sharing loads between taps would save about 2% of a step.
- bfloat16 dot products would halve a direct convolution to about 45 µs, which Winograd in float32 already matches. Not tried.
