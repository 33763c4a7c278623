# Delta format

## Problem

One format has to serve three regimes:

- The built-in model: deltas of a few hundred bytes, where a frequency table is a visible share.
- Real models: up to 2.8 million weights at 0.3 bits each or fewer.
- The scale target: every replica handles 125 MB/s of deltas at 2 bits per weight. That is 500 million weights a second,
  or about 2 ns of one core per weight for everything.

Replicas also hash the update, so the encoder's bytes must never change with a library upgrade or the architecture.

## Entropy coder

The starting design was FSE from `klauspost/compress`, one symbol per weight. The table shows bytes for the same levels.
The library columns have no steps or framing, and the chosen format has them. The deltas are normal, except the
heavy-tailed one, whose rows of 576 have log-normal scales.

| Weights, step in RMS | Entropy | FSE | Huffman | zstd | Planes (chosen) |
|---|---|---|---|---|---|
| 2,480 at 2 | 392 | 398 | 465 | 637 | 404 |
| 256 at 0.1 | 169 | 203 | 192 | 267 | 186 |
| 64,000 at 1.13 | 15,629 | 15,645 | 16,447 | 20,993 | 15,841 |
| 370,000 at 4.2 | 13,111 | 13,120 | 48,118 | 28,453 | 13,342 |
| 370,000 at 2, heavy-tailed | 25,527 | 25,760 | 54,123 | 26,297 | 24,509 |
| 2,800,000 at 5 | 34,717 | 34,734 | 353,944 | 73,101 | 36,050 |

FSE is up to 4% smaller on large uniform tensors, but it decoded at 2.8 to 3.8 ns per weight before any accumulation.
A delta is decoded once to validate it and once to average it, so that alone is about 3 cores. The planes decode **and accumulate** at 0.25 ns per
weight (0.53 on the smallest trunk and 0.65 on the largest). They are smaller on heads, where FSE's table shows, and below the
whole-tensor entropy on heavy tails, because each block adapts. Huffman cannot go below 1 bit per weight.

Considered and not built: Huffman over groups of 4 weights with static tables (it needs a second mode for sparse tensors and a
third for heads), and adaptive binary arithmetic coding (a serial dependency per weight).

Wrong guess: a head of 256 values would fit in under 185 bytes. It takes 186, 10% above its entropy.

## Rounding the mean

The first version rounded to nearest with ties to even, on the assumption that symmetric rounding is unbiased. That holds
for a continuous distribution. A mean of `n` quantized deltas is not one: its values cluster at multiples of `step / n`,
so one rounding error repeats over the whole tensor. The unit test passed because it used one dense case with a 5%
tolerance. A sweep showed the fault.

**Gain** below is the projection of the update on the exact mean, and **error** is the squared error over the mean's
energy. There are 100,000 weights, and the members' scales differ by 10% each.

First, the choice of the update's step, with rounding to nearest and 4 members. `s` is the largest step of the deltas.

| Update step | Deltas at 2 RMS: error, gain, size in deltas | Deltas at 4.2 RMS |
|---|---|---|
| `s` | 86%, 0.29, 0.2 | 99.8%, 0.005, 0.0 |
| `s / n` | 3.5%, 1.11, 1.8 | 3.0%, 1.12, 2.5 |
| `s / 2n` (chosen) | 2.0%, 0.98, 2.2 | 2.9%, 1.11, 2.5 |
| `s / 4n` | 0.3%, 1.005, 2.7 | 0.5%, 0.99, 3.1 |

Reusing the deltas' step, the obvious design, loses most of the update. A finer step only shrinks the bias, and a tight
budget forbids it. So the mean is now rounded with a dither, seeded by the deltas' CRC-32:

| Deltas | Budget | Nearest: error, gain | Dither: error, gain, size in deltas |
|---|---|---|---|
| 4 at 1.13 RMS | ample | 0.8%, 1.008 | 1.5%, 1.000, 1.9 |
| 4 at 2 RMS | ample | 2.0%, 0.978 | 3.3%, 0.999, 2.3 |
| 4 at 4.2 RMS | ample | 2.9%, 1.114 | 4.6%, 0.998, 2.9 |
| 6 at 4.2 RMS | ample | 2.6%, 1.057 | 5.1%, 1.000, 4.0 |
| 4 at 1.13 RMS | one delta | 12%, 0.939 | 23%, 1.000, 1.0 |
| 4 at 2 RMS | one delta | 34%, 0.848 | 82%, 0.999, 1.0 |
| 4 at 4.2 RMS | one delta | 83%, 0.631 | 234%, 0.982, 0.9 |
| 6 at 4.2 RMS | one delta | 85%, 0.188 | 368%, 0.996, 1.0 |

The trade-off is real: the dither has more error in a single round, much more when sparse deltas fill the budget. Its error
is independent between rounds and averages out, while a gain of 0.19 is a learning rate that silently depends on the
cohort size. The effect on training under a tight budget was not measured. For a sparse model, set
`quantizer_step_permille` so that a delta takes a third of the budget or less, and the update then keeps its preferred
step in cohorts of up to 4. Commit d48dfcf holds the version that rounds to nearest.

`s / 2n` keeps the update within 4 times a delta, about the smallest ratio of downlink to uplink in the scenarios. An encoder
still rounds its own delta to nearest: that input is continuous, and the training studies used that rounding. At coarse steps it
shrank the delta too, and journal/external-trainers.md has the correction.

## Speed

MB of 16 KB deltas per second on one core of an AMD EPYC Zen 5, in cohorts of 4. Each cell is the range of three
alternating runs on a busy host. Each row adds to the one above.

| Change | Validate | Average | Apply |
|---|---|---|---|
| Plain Go | 87 to 89 | 29 to 41 | 68 to 77 |
| AVX-512 for the loops over a block | 215 to 240 | 127 to 134 | 114 to 142 |
| Gap code with PDEP and PEXT, many gaps per instruction | 518 to 711 | 200 to 278 | 421 to 514 |
| The three changes below | 1,501 to 1,925 | 244 to 326 | 534 to 638 |
| Dither | 1,652 to 1,704 | 246 to 307 | 508 to 584 |

Measured one by one, in two runs each on a quiet host:

| Change | Validate | Average |
|---|---|---|
| Expand from a register instead of from memory | +14% | +13% |
| Copy bitmaps with a vector shift | +23% | none |
| Take the norm from the plane counts, and skip the expansion when only validating | +91% | +14% |

Wrong guess: the scalar gap decoder would take about 1 ns per gap. It took about 10, and with the encoder nearly half of the profile
once the rest was vectorized. Rewriting it in plain Go without a serial bit reader nearly doubled validation of 400-byte
deltas but gave only 6% at 16 KB, so it is in assembly too.

At 125 MB/s, validating and averaging now take 0.6 to 0.7 cores per replica, against 5 at first. Averaging takes 0.8 to
1.3 ns per weight and delta, encoding included. The profile before the dither was flat: no kernel had more than 13%. What remains is the number
of passes over 32-bit lanes. Byte lanes would cut it by up to 4 for small levels, at the price of a second set of kernels. They were not
built, because averaging already runs in parallel across mixes. There are no AVX2 or NEON kernels: such a node needs about 4 cores at 125 MB/s, and
0.2 at the 5 MB/s of 40 studios.

## Determinism

Golden values pin a payload, a hash chain, a checkpoint, and updates under four budgets. They pass on amd64 with and
without AVX-512, on 386, and under emulation on arm64 and s390x (big-endian). The checker's separate decoder agreed with
the codec on 937,000 fuzzed payloads before the dither was added, and on 470,000 payloads and 5,000 random rounds after.

## Synthetic deltas and the history

A synthetic delta repeats 4 random blocks, so generating 390 KB takes 0.09 ms. The mean has the same period, so S2
shrinks both: one mix of 12 rounds with 4 members, 23 MB of payloads, takes 0.53 MB of disk. The checker verifies it in 1.0
to 1.3 s on one core. Storage benchmarks must keep compression off, or this repetition flatters them. The codec's own
benchmarks use independent normal deltas.

## Error feedback instead of the gain correction (feature level 2)

Two equal deltas of ±0.01 committed with gain 1.95, and an update had 1.7 to 1.8 times the bytes of a delta.

| Choice | Reason |
|---|---|
| Levels decode at their least-squares step | The result is a projection, so feedback converges. Equal magnitudes arrive within the 3% of a step code. |
| The update is as coarse as a delta, with a residual at the coordinator | 1.06 times a delta over 12 rounds with 4 members. No member can hold this residual, because none knows the others' deltas. |
| The residual is stored at 3 RMS / sqrt(rounds) | An exact one needs 8 to 12 bits per weight. This one adds, over a whole phase, about the error of one residual. |
| Studios apply the momentum | The coordinator keeps no velocity, and the update stays the mean |
| The clip limit is also at least twice the round's own median | The running median alone clips every honest member while learning rates warm up |
| Heads have a float32 scale per tensor | They were clipped to `max_delta_norm`, and no later round corrects a head |

The checker, which has its own arithmetic, found the first bug: the mean's dither ran across tensors instead of restarting. That changed
a few values by one unit, and a level only in 3 of 120 versions. The synthetic model has one tensor, so no test had shown it.

Time per update of 4 deltas on one core of a busy machine, in three alternating runs:

| Version | 400 bytes | 16 KB | 390 KB |
|---|---|---|---|
| Level 1, for comparison (one run) | 11 µs | 0.21 ms | 5.5 ms |
| Eleven passes over the vector | 20 to 23 µs | 0.34 to 0.42 ms | 10.9 to 15.7 ms |
| The levels kept in a second vector, which saves two divisions | 19 to 21 µs | 0.33 to 0.36 ms | 8 to 21% slower in each pair |
| Three passes, fused per block (chosen) | 18 to 19 µs | 0.32 to 0.38 ms | 21 to 29% faster in each pair |

The profile blamed the division kernel, which was wrong: it was only the first to touch memory outside the cache.

## Fused kernels and raw planes in the residual

Time per update of 4 deltas on one vCPU of Zen 5, as the median of three alternating runs. Each row adds to the one above. No value changed.

| Change | AVX2: 400 bytes, 16 KB, 390 KB | AVX-512 |
|---|---|---|
| Before | 25.2 µs, 385 µs, 7.8 ms | 16.6 µs, 238 µs, 6.4 ms |
| One kernel rounds and fits, and one computes the residual's levels. AVX2 codes levels as bytes, with `VPSHUFB` tables. | 19.2 µs, 316 µs, 7.8 ms | 15.1 µs, 208 µs, 5.7 ms |
| The residual's dense planes are raw, which makes it 8 to 13% larger | 16.1 µs, 279 µs, 6.3 ms | 12.8 µs, 186 µs, 4.8 ms |

Counting instructions had promised a factor of 2. The profile is now flat, with no kernel above 13%. Lanes of 16 bits were not built,
because only the small steps of the synthetic deltas are sure to fit them.
