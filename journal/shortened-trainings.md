# When a one-time training may be shortened

## Problem

A further style started from a shared one and took 620 steps, and an update took 1,000 from the previous teacher. A full training has up to 6,000. A named style so
lost its buttons, and an update could not learn a hatch, because it kept the old tile.

## Color styles and their parents

The first plan was to keep the short training, and to repeat it in full after a poor verdict. These are single runs at 256 pixels. A loss above 1 is poor, and
each cell has the larger of the teacher's and the partner's. The last column is a model's judgement of sheets.

| Style | Full | From a parent | Seen from a parent |
|---|---|---|---|
| Buttons, drawn photos | 0.53 | 1.77 | |
| Pocket | 0.59 | 1.37 | A gray blur |
| Hem band | 0.53 | 1.54 | A soft edge, invented lines |
| **Buttons, real photos** | 0.37 | **0.59** | Smudges, one nearly missing |
| Belt | 0.66 | 0.90 | A softer edge |
| Center line | 0.62 | 0.79 | |
| Wash, hatch, brush | 0.53, 0.51, 0.49 | 0.62, 0.44, 0.48 | The hatch is as good. |
| Side shadow, drawn photos | 0.95 | 0.71 | |

The verdict does not see the smudged buttons, and no limit separates their 0.59 from good full trainings. So **a color style ignores parents**. It no longer waits
for one, or depends on its pairs. With 176 pairs it takes 70 to 77 CPU-seconds instead of 30 to 37. A stored child is trained again at the first start.

Gray styles keep their parents. The held-out errors of 6 styles at each size were -0.02 to +0.05 from the full training's at 16 pixels, and +0.008 to +0.016 at 32, for
about 40% of the time. That is a small loss, and it remains.

## Updates

Initializing the tile again would fix the hatch, but not new buttons, for which 1,000 steps are too few. An update is now shortened only if it has little to learn:
75% of its sketches, and of their largest group, were in the last training that was no update. The base stores their checksums. The group counts separately because a few pairs
can make another one the largest. Counting from the last update instead would let many small additions replace a style. The 75% was chosen by argument: the new drawings stay a
minority, and a full training would have at most a third more steps.

An update or a gray child that is poor is also repeated in full, unless it updates a base that was already poor.

A base of an earlier release has no checksums, so its first update is a full training. Earlier releases ignore the field, so the format's version stays.

Shortened updates from 140 to 176 pairs of a hatch, buttons and a hem had losses of 0.48, 0.37 and 0.67, against 0.51, 0.37 and 0.53 for full trainings, and looked alike on sheets.
They took about 40 CPU-seconds.
