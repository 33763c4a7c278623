# Trunk, heads and the adversarial rounds

This entry is about the retired models, whose training commit 1dd2685 holds. gan-method.md describes the present ones.

The measures are those of generator-design.md. One more is the **spectrum error**: the distance between mean Fourier
amplitudes (×100) on 24 further styles, drawn with the first study's Python rasterizer, in 72 or 120 mixes. A correct hatch
scores about 1 and one with the wrong period 3 or more. Its noise is about 0.1.

## The adversarial objective

| Trunk after 4 rounds of 4 steps | Blend | Style |
|---|---|---|
| Frozen, random | 0.318 | 0.166 |
| Maximize each channel's log gap between real and fake, rate 0.005 | 0.374 | 0.285 |
| The same at rate 0.02 | 0.737 | 0.680 |
| The same at 0.005, filters kept orthogonal | 0.324 | 0.182 |
| Also minimize the log gap between two real batches | 0.311 | 0.159 |
| That, with orthogonal filters | 0.315 | 0.161 |
| That, with an untrained probe instead of the pretrained style | 0.314 | 0.162 |

The bare gap objective raised the held-out error from 0.18 to 0.55; the likely cause is that all channels turn to the same
measure of ink. The second term removes the harm. Weights of 1 to 2.5 for it were within noise of each other, and it is 3.

A probe that starts from the pretrained style needs no state between rounds. So a round is a pure function of its task.

**The rounds do not earn their cost.** With the final trunk, on 42 development mixes, 0, 2, 3 and 8 steps a round gave blend
errors of 0.306, 0.304, 0.307 and 0.308 (± 0.002), and style errors of 0.140, 0.138, 0.142 and 0.141. On 105 held-out
mixes the frozen initial trunk differs from the trained one by +0.001 ± 0.001 in blend error and -0.005 ± 0.003 in style error. They stay because the contract requires 4 averaged rounds, and are as short as the rule of many
sketches per delta allows: 3 steps and one batch before them, 64 sketches.

## Lag filters

Hatches with periods of 3 to 6 often got a neighboring period. Two 3×3 layers see too little of a period. None of these
changed the spectrum error of 2.2 to 2.5 by more than its noise: other initial frequencies, frozen frequencies at first,
snapping from the start, a late start for the noise, 4 times the weight on the second layer. 300 steps gave 2.09, and
unprojected heads 2.02.

| Second layer | Spectrum error |
|---|---|
| 3×3 on the first layer, random | 2.28 |
| 9×9 on the sketch, random | 2.36 |
| 9×9 differences at 16 lags, trained at rate 0.01 | 1.96 |
| The same, frozen | 1.66 to 1.71 |
| The same, trained at rates 0.002 and 0.004 | 1.69, 1.65 |
| Both kinds of layer, at rate 0.01 | 1.77, for about 40% more CPU |

The difference at a lag is 0 when the lag is a period, and its absolute value has a cusp there. Adam's first steps move
every weight by the full rate, which blurs that cusp; hence the rate of 0.004. On the development families the old second
layer had added nothing: one layer with 24 projected values scored 0.313 and 0.160, against 0.314 and 0.159.

A first layer of 8 channels cost 0.013 to 0.019 in style error. Its slope (-0.5, 0, 0.2), bias range and seed did not matter.

## The reference drawing

With one garment category per studio, the regional style error was 0.318. The same styles fitted on their owners' pairs
scored 0.195 on the same photos, so the loss was in the head: statistics depend on the garments too.

A head now holds the statistics of the sketches minus those of a fixed outline drawn on the same photos, and the requester
adds back its own. That gave 0.265 (style 0.259 → 0.220, blend 0.369 → 0.351), and with mixed categories 0.215 → 0.210.
Scaling the reference by 0.6 to 1, or changing its line and fill, made no difference. It doubles the head round's work per
batch, so a head now takes 16 batches instead of 24 (32 gain 0.001). The requester computes it for 24 batches and cycles through them.

The studio's own generator, drawn on public shapes, would be a better control variate. It was rejected untried: the head
would be nearly a function of the generator's weights, which promise 5 keeps in the studio.

## Heads

- One round replaced 4, which saves 3 round trips. A quantizer step of 0.01 RMS was expected to matter and did not: 0.15 RMS
  scores 0.142 against 0.141 (basic, 84 mixes), halves the head to 0.7 KB, and hides single sketches better.
- Keeping 24 of 32 moments instead of 16 gained 0.007 in style error. It stays at half, for privacy.
- A head states each region's evidence, area / (area + 8), and a region counts by the lesser of the member's and the
  requester's. Constants of 3 and 25 were no better.
- Statistics are pooled over the batch and not per image. A stationary generator needs no per-image term.
