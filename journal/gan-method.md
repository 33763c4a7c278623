# The federated GAN

## Problem

The model of 1dd2685 was a formula of 525 weights. Zeroing its averaged deltas changed nothing, and real photos became speckle.
PyTorch studies gave a method in five stages, none of them run together, at 53 GFLOP, 24 rounds and 66 KB per member at 32 pixels.
Peak load allows about a quarter of that work, 40 KB at 32 pixels and 23 KB at 16.

## Measures

The studies' data and Python scorers are not in this repository. Mixes ran in one process (`ablation.Mix`), through the real codec,
clipping and averaging. Each figure is one run. Two seeds differ by about 0.005 on `hard`, and by more on `patch`.

| Name | Data | Score |
|---|---|---|
| `hard` | Fashion-MNIST at 32 pixels; 8 tuning and 4 held-out styles that depend on the garment's interior; 8 mixes of 4 | A partner's pure style; the requester's own scores 1 |
| `patch` | The same photos; dashes, wobble, dots and hatches, 5 tuning and 5 held-out | Sliced Wasserstein distance of 7×7 patches, ×100 |
| `small` | Procedural garments at 16 pixels; 12 tuning and 12 held-out styles; 20 to 40 mixes | Blend error, pooled over sketches |
| `regional` | The development families of `sketchmix ablate` | Mean blend error per sketch |

Settings were chosen on the tuning styles. The held-out sets are not untouched, though: they were scored 3 to 7 times on the way,
to see how far the targets were, and one sheet of `ablate --held-out` was viewed to look for a defect.

## Result on the held-out styles (commit 46fd5cb)

| Measure | Target | Result |
|---|---|---|
| `hard` | 0.27 | 0.265; the partners' own teachers 0.175; unaveraged trunks 0.251 |
| Deltas zeroed | +50% | 0.435, +64% |
| No fakes, `patch` | 1.5 times | 6.6 against 4.4: 1.5 times, with no margin. On `hard` it costs 0.007. |
| One category; a tenth of the data; a member that misses every round | +0.05 each | +0.040; +0.006; +0.040 |
| `small`, mixes under 0.5 | 92% | **87.5%** (35 of 40), as in the study |
| `ablate --held-out` | 0.41 | **0.496**; the partners' own teachers 0.429 |
| Rounds; KB per member at 16 and 32 pixels | 24; 23 and 40 | 10; 19.7 and 38.8 |

On the Fashion-MNIST filter styles of `sketchmix ablate` the controls are weaker: zeroed deltas raise the style error by 30%, and no fakes by 20%
with the same median patch distance.

A member takes 0.05 and 0.31 CPU-seconds, and the requester 0.10 and 0.44 per partner, on a loaded machine.

## Networks

- **No layer at full resolution.** The generator's last layer gives each pixel's ink and three gains for learned noise planes. In
  PyTorch it scored 0.293 against the study's 0.284 after 400 supervised steps, at half the multiplications.
- **16 fixed filters instead of 24** fill the lanes, and cost 0.010. Absolute values instead of rectified ones cost 0.029.
  Pixel differences at 12 lags gained 0.003 to 0.009 on `hard` and 0.03 on `regional`, but three of the scorers use those lags, so they were rejected.
- **No channel may resemble the sketch.** Blurring the tone channels over 6×6 pixels costs 0.003 to 0.006, and lowers their
  correlation with a half-size random sketch from 1.00 to 0.31. A test then showed 0.81 for two even Gabor filters; other phases
  give 0.60 and cost 0.005. The blurred channels still show where ink is, and all 16 together must describe the sketch: the requester learns from them.
- **Detail channels** in the prepared photo gave 0.552 → 0.522 on real photos at 32 pixels, and 0.004 on `hard`. At 16 pixels they
  are mostly sensor noise and cost 0.014 on `regional`, so their gain is halved there.
- A sigmoid gate beat a bilinear one by 0.016 and a plain layer by 0.011. A third level, a wider coarse level, a 6×6 input kernel,
  and inputs centered so that the backdrop equals the padding gave nothing.

## The head's size

The discriminator's capacity limits quality, not its steps: 2,400 steps were no better than 800. A head is sent once, so a large one
is the cheapest way to capacity. It also makes the averaged rounds idle.

| Head (`hard`, tuning styles, an early configuration) | Error | Deltas zeroed |
|---|---|---|
| Gains, shifts and a 1×1 projection | 0.394 | 0.651 |
| **Gains, shifts and a 3×3 projection** | 0.358 | 0.480 |
| The last two layers as well, with a 1×1 projection | 0.368 | 0.399 |
| The same, 32 wide, with a 3×3 projection | 0.341 | 0.356 |

The control flatters the rounds. With zeroed deltas, a head is trained on a local trunk that is then discarded. With the trunk frozen
from the start, the second row gave 0.423: +18%, not +34%. The control also depends on the head's steps after the last round: 0.555,
0.527 and 0.500 after 0, 15 and 50. The model takes 10, since more gained at most 0.004 for a member that took part.

## Rounds

- Batches of 1 cost 0.006 against 2, for 60% of the time.
- 20 rounds instead of 12 gained 0.008 for 55% more bytes. A quantizer step of 0.3 RMS instead of 2 gained 0.005 for three times the bytes, and one of 4 cost 0.045.
- Server momentum of 0.7 was worse than none (0.399, 0.388). Lengthening the deltas was better: 0.344 at twice the length, against 0.350 with momentum 0.5.
- The requester's style only takes up the trunk's capacity. A quarter of its steps gained 0.003 and saved 18% of the members' time. Its
  short delta would have made the coordinator clip the partner in a cohort of two, so every delta now has a scheduled norm.
- **Wrong guess:** that a partner's generator should start from the requester's own. Random weights are as good on `hard` (0.347,
  0.350) and better on `patch` (5.8, 6.4).

## The critic

A frozen critic is easy to exploit. At a fixed weight of 0.1 it lowered `patch` from 8.1 to 4.7 and raised `hard` from 0.32 to 0.35.
The head now learns the variance of a real pair's distance, and that is the critic's weight: 4.8 and 0.319. Steering the weight until the
generator's distance equals that variance was worse (5.8 and 0.352).

Most of the critic's training is the same in every mix, so it moved to the one-time training. The live steps in the last round add 0.5 to 0.7 on `patch`.

| Change, on `patch` | Effect |
|---|---|
| No replay of old fakes | None at first, so it was removed. With a better teacher, dashes then became worse than without a critic. Restored: 5.5 → 4.9 |
| Fakes interpolated toward reals | 5.9 → 5.5 |
| A distance averaged over 10 pixels where the variance is high | 5.9 → 4.8. It also helps without a critic (8.1 → 6.3), which narrows the control. |
| Adversarial perturbations of fakes, 5 to 8 generator runs, 300 live steps, more instance noise | Nothing |

Dots remain too regular, already in the teacher (6.6).

## Blends

- Equal hatches in opposite phases cancelled. Drawing now takes the best aligned of 24 candidates (12 at 32 pixels). On the simulator's
  styles the median error is 0.23 in 30 in-process mixes; a run of `peak.json` before it had 0.35.
- Transport darkened gray lines with the ink of shadows and fills: 0.42 against the cross-fade's 0.22 on those styles at 32 pixels.
  Limited to nearly black strokes it gives 0.28 against 0.19. Pencil with pen improved from 0.18 to 0.00, and thin with thick stays at 0.05 (cross-fade 0.57).
- At 128 pixels, transport at the study's scale merges lines of 4 and 16 pixels better (0.11 of the cross-fade's error, against 0.82),
  but lines of 1 and 3 pixels worse (1.20 against 0.76). Pens matter more, so the scale is half the study's.
- The simulator's scorer reduced sketches to 16×16 first, where a hatch vanishes if it is half a cell off. It now reads the pixels, so its
  scores above 16 pixels from before commit a69cdad are not comparable (a shuffle of pure styles at 32 pixels: 0.917 → 0.848).
- **The two 16-pixel targets pull apart.** `small` rewards restored texture, and `regional` smoothness:

| Blend | `small` | `regional` |
|---|---|---|
| Cross-fade | 0.399 | 0.397 |
| Features, anchor 1.5 | 0.296 | 0.409 |
| Features, anchor 0.5 | 0.267 | 0.435 |
| **Features, anchor 0.2, wide filters at 0.2** | 0.252 | 0.449 |

With the partners' teachers `regional` is 0.34, as good as the renderer, so the loss is in the transfer: where the discriminator expects a little too
much contrast, the generator adds specks. A discriminator of three times the size, four times the generator's steps, a penalty on faint ink
and a decay of the noise gains each changed it by 0.02 or less. A dead zone in the targets gained 0.028 and cost 0.019 on `small`. Matching tone
histograms gained 0.008 on `small` and cost 0.02.

## Retired models

Their drawing is 650 lines of plain Go instead of 10,000 of assembly. The same pixels needed the kernels' order of rounding: Winograd's transform,
fused multiply-adds, and four accumulators per sum. With one accumulator, 2 of 16,384 pixels were off by one level.
