# bfloat16 only where it is faster

## Problem

The kernels used AVX512-BF16 on every processor that has it, because it was measured on a Zen 5. On an Emerald Rapids Xeon, the
products and the packing of pairs took 38% of `LearnPartner`, and AVX2 alone was at most 21% slower.

## Options

`BenchmarkLearnPartner` with a new generator on that Xeon, in ms. The variants ran side by side, four processes each.

| Products | 256 pixels | 32 pixels |
|---|---|---|
| AVX-512 with bfloat16 | 291, 301, 310, 332 | 115, 116, 130, 150 |
| **AVX-512 with float32** | 241, 243, 254, 357 | 97, 98, 98, 115 |
| AVX2 | 336, 354, 356, 391 | 140, 158, 164, 166 |

A second comparison gave medians of 311 and 252 ms. With every core oversubscribed, they were 513 and 458. Pairs are therefore used only
on AMD's processors. Timing both at the start would need no vendor, but one machine's training would then differ between runs.

## Failed, and what is left

Replacing the branch of `protectBlankPaper`, which has 2.6% of the profile, by an indexed factor showed no gain within the noise.
Products now take 42% of the time, Winograd's transforms 9% and the sketch filters 7%. No other routine exceeds 4%.
