# What the fixes of consent and limits cost the peak

Several fixes add work to each mix: the check of consent in `CompleteMix`, a catalogue call while planning, and the charges for a studio's commands.

`sketchmix simulate scenarios/peak.json` ran alternately on an otherwise idle machine with 32 AMD EPYC cores, at 16 pixels. Every run completed 300 mixes and verified its history.

| Commit | p50, s | p99, s |
|---|---|---|
| 30a8661a, before the fixes | 0.43, 0.41, 0.43 | 1.18, 1.13, 1.19 |
| 0063a8ad | 0.39, 0.42, 0.41 | 1.17, 1.15, 1.21 |

The difference is within the noise. Real photos, onboarding and the commits after 0063a8ad were not timed. Onboarding has become slower: a further color style takes
70 to 77 CPU-seconds instead of 30 to 37, and the first scan [reads every file](checked-pairs.md#cost).
