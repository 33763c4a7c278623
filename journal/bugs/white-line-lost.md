# A white line on a dark fill was lost in a third of the trainings (K4)

Found by a tester (a model).

**How it showed.** With identical files, some teachers drew a line of 4 pixels, and others a smooth dark fill. Those were marked `poor`. Release 2f407166 has the fault too.

**Cause.** The tone losses are scaled so that blank paper has a loss of 1. Their weight is about 75 for an outline, and 4 for a dark fill. The critic removes the faint beginning of a mark, and `amplifyMeanErrors`,
which exists to overcome that, had the same low weight.

**Fix.** Its weight is at least 15. It costs no time, and does not change a wash or a charcoal.

| Trainings that are marked `poor` | Before | After |
|---|---|---|
| The tester's line | 4 of 8 | 0 of 8, and 0 of 8 with a weight of 40 |
| The same style on other pairs, not tuned on | 0 of 8 | 0 of 8 |
| Small white buttons, not tuned on | 4 of 4 | 2 of 4 |
| A white line of 3 pixels, not tuned on | 4 of 4 | 4 of 4 |
| A marker and a woodcut | 0 of 8 | 1 of 8 |

Their mean style distances went from 0.043 to 0.044 and from 0.096 to 0.086. A weight of at least 12 for all tone losses also kept the line 8 times, but changes more.

**Not taken.** A second training with another seed after a poor verdict would double the time of every style that cannot be learned. Near the limit, it would also select a wrong result that passes by chance.
The other fault that depended on the seed, a lost logo, did not occur in 32 trainings.

**Test.** `TestLostMarkOnADarkFillIsAmplifiedAsOnAGrayOne` checks the gradient. The outcome needs a full training.
