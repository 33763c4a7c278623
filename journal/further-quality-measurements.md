# Further measurements of quality, leakage and size

The manual keeps only the figures that help a user decide. These are the others that were measured up to commit 2f407166.

## The ablation's detail and patch errors

They are from the run in [the method's page](../docs/method.md#results). Detail measures the ink's position, and patch the kind of strokes. Detail favors gray
over random strokes: the true styles score 0.346 at 32 pixels. Differences below 0.01 are noise for patch.

| Pixels | Each head is fitted to | Blend | Style | Detail | Patch |
|---|---|---|---|---|---|
| 16 | **The average** | 0.422 | 0.276 | 0.186 | 0.027 |
| | The initial trunk (`zeroed-deltas`) | 0.429 | 0.321 | 0.209 | 0.037 |
| | The other members' average (`own-delta-omitted`) | 0.420 | 0.276 | 0.189 | 0.027 |
| | The partner's own delta (`unaveraged`) | 0.423 | 0.266 | 0.183 | 0.026 |
| | Live rounds of release 88e3997 | 0.442 | 0.338 | 0.181 | 0.030 |
| 32 | **The average** | 0.386 | 0.242 | 0.365 | 0.024 |
| | The initial trunk | 0.385 | 0.279 | 0.381 | 0.032 |
| | The other members' average | 0.387 | 0.244 | 0.368 | 0.024 |
| | The partner's own delta | 0.378 | 0.226 | 0.362 | 0.022 |
| | Live rounds of release 88e3997 | 0.413 | 0.354 | 0.342 | 0.027 |

The average is better than none, by 0.049 ± 0.006 and 0.027 ± 0.011 in the paired style error. But any trained filters give nearly all of that
gain, and a partner's own are slightly better.

## Training times

A new and a kept generator took 49 and 4 ms at 16 pixels, 120 and 17 ms at 32, and 290 to 380 and 60 ms for the color models, in
`go test ./internal/model/gan -bench LearnPartner` on one thread of a busy Emerald Rapids. With AVX2 alone they were up to 21% longer. A `-v3` style's
one-time training took 80 to 100 CPU-seconds. A further style that starts from it needs 128 pairs and 7% of the steps, and an update after added pairs 11%.

## Real photos with the `-v2` models

| Partner's style, median of three runs at commit 4d6a645 | Margin | Style distance | Gray share |
|---|---|---|---|
| Fineliner | 0.30 | 0.11 | 0.01 |
| Brush | 0.32 | 0.16 | 0.01 |
| Hatch | 0.16 | 0.14 | 0.01 |

The style distance varied by about 0.04 between runs. With the `-v3` models, the own style has a distance of 0.296 from an even blend.

## Leakage of deposits and of live rounds

Each cell gives the share of right cells and the AUC. The `-v2` rows apply the deposits' search, which `sketchmix leakage` does not offer.

| Logo in | Observed | 16 pixels | 128 pixels |
|---|---|---|---|
| | Logos of each kind | 64 | 24 |
| Sketch | A deposit | 52%, 55% | 54%, 58% |
| | The trunk and head of a `-v2` mix | 55%, 66% | 52%, 67% |
| | Requester's generator, and that of `-v2` (right cells) | 50% | 51%, 54% |
| Photo | A deposit | 52%, 61% | 55%, 68% |
| | The trunk and head of a `-v2` mix | 52%, 68% | 52%, 60% |

A `-v3` teacher limits what it learns from an error that few pairs have, and a gray deposit omits the photos of such pairs. Without those two measures, no logo was
recovered at 32 or 256 pixels either. Matching simulated `-v2` deltas gave an AUC of 42% to 70%, from up to 8 deltas.

## Size of a payload

Bits per weight of a normally distributed delta (`go test ./internal/model -run Entropy -v`):

| Step, in RMS | 0.1 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Payload | 5.47 | 2.19 | 1.29 | 0.70 | 0.35 | 0.10 |
| Entropy | 5.40 | 2.13 | 1.27 | 0.69 | 0.34 | 0.10 |
