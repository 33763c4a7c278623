# Kernels with channels in the vector lanes

## Problem

The kernels of 1dd2685 put 16 images in the lanes and support only stride 1 ([training-kernels.md](training-kernels.md)).
The convolutional model trains on batches of 2 to 4 with stride 2, which would leave 75 to 88% of the lanes idle. Its
architecture was also still open, so a hand-written backward pass per network would have slowed every experiment.

## Options

| Layout | Why or why not |
|---|---|
| 16 images in the lanes | Needs a batch of 16. At equal work, the studies' many small steps are what converges. Not built. |
| 16 mixes in the lanes | Fills the lanes only at a busy studio, and couples mixes that are in different rounds. Not built. |
| Pixels of a row in the lanes | Rows have 4 or 8 pixels at the coarse levels, and stride 2 needs shuffles. Not built. |
| **Output channels in the lanes** | Full at any batch, size and stride, if widths are multiples of 16. The networks were designed for that. |

One product, addressed through a table of rows and a table of terms, computes the forward pass, both gradients and Muon's
matrix products. A tile has 8 rows, because each row needs a base register. A define-by-run tape on an arena differentiates any
network and allocates nothing after its first step.

## Roofline

One vCPU of a shared Zen 5 host at load averages of 12 to 22. A loop of multiply-adds on registers gives 176 to 186 GFLOP/s,
and 117 to 139 when a neighbor uses the same core. `VDPBF16PS` does twice the work per instruction.
With 16 output channels a term costs 9 vector loads for 8 multiply-adds, so loads limit that tile to 89% of the peak.

## Results

`go test ./internal/nn -bench LayerStep`: one layer's forward and backward pass with its activation, in GFLOP/s. One run each.

| Batch, size, input channels | Kernel, stride, output channels | float32 | bfloat16 |
|---|---|---|---|
| 2, 8×8, 16 | 3, 1, 16 | 87 | 114 |
| 2, 16×16, 16 | 3, 1, 16 | 120 | 181 |
| 2, 16×16, 16 | 3, 2, 32 | 86 | 159 |
| 2, 8×8, 32 | 3, 1, 32 | 100 | 245 |
| 2, 16×16, 32 | 1, 1, 32 | 70 | 122 |
| 2, 32×32, 1 | 5, 1, 16 | 51 | 62 |
| 2, 32×32, 16 | 1, 1, 1 | 3.6 | 3.7 |
| 4, 48×48, 32 | 3, 1, 32 | 94 | 166 |

The row with one output channel is why the generators end in a half-resolution layer of 16 channels.
The Go assembler lacks the two bfloat16 instructions, so the generator encodes them. The weight gradient sums over pixels,
so it pairs a pixel from each half of the batch. The earlier guess that bfloat16 would only match Winograd was not retested:
Winograd does not apply to stride 2, and at 4×4 pixels its transforms would dominate.

In a whole mix over all sizes, products were then 48% of the time, and clearing and adding tensors 19%. Reusing freed gradient
buffers, writing a first gradient without clearing, summing four operands per pass, and pairing kernel rows for one-channel inputs
were timed together, twice each and alternately:

| Model | Member, ms | Requester, ms |
|---|---|---|
| 16 pixels | 67, 69 → 74, 92 | 52, 47 → 54, 54 |
| 32 pixels | 240, 256 → 241, 223 | 183, 171 → 177, 166 |
| 128 pixels | 1,921, 2,357 → 1,799, 1,838 | 1,997, 2,354 → 1,573, 1,744 |

The expected gain was 20% at every size. It appears only at 128 pixels, where a step exceeds the L2 cache. A longer run at 16 pixels
gave 69 and 43 ms, so that row is noise.
