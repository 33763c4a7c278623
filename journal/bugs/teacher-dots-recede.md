# A teacher's dots receded from the outline after the speed work

Found by a developer (a model), and left open in [one-time-training-speed.md](../one-time-training-speed.md). Judgements of sheets are model-labelled.

**How it showed.** Some seeds drew no dots within about 12 pixels of the outline, and lost a tenth of the ink. One in nine was marked `poor`.

**Cause.** The tone loss prefers blank paper to a displaced dot. The compensation and the wide loss counter that, but only inside the garment, so near the outline the critic alone did. The speed work had slowed a periodic
style's critic from 0.025 to 0.015, because a fast one sometimes loses the whole pattern.

**Fix.** For a sparse periodic style, those two losses have half the margin. It costs one blur per crop. The table has the teacher's style distance in thousandths, on 234 pairs. The rows of one group ran on one machine.

| Training | Seeds | At 256 pixels | At 128 | Least ink, of the references' |
|---|---|---|---|---|
| Before | 9 | 47 | 88 | 89% |
| A critic's rate of 0.025 | 9 | 45 | 78 | 96% |
| A rate of 0.04 after 30% of the steps | 6 | 50 | 81 | |
| **Half the margin** | 9 | 42 | 76 | 100% |
| With AVX2: 09d6f8be | 10 | 45 | 75 | |
| Before | 11 | 46 | 89 | |
| **Half the margin** | 11 | 44 | 84 | |

The distance at 128 pixels varies between 60 and 108 by seed, so the last three rows do not show that all of the loss is won back. With three new seeds on other photos, a grid went from 175 to 69, and three other patterns of dots and
pinstripes changed by at most 3. A stronger adversarial loss lost the dots in one seed of eight.

**Test.** `TestMissingDotsAreCompensatedNearTheOutline`.
