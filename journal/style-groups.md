# Several hands in one style

## Problem

A data set with several hands gave blotches and was reported as converged. A studio should be told, and until it splits the
style, every sketch should show one hand.

## Detection

Eight features describe a sketch's pen and texture. k-means makes up to 32 clusters, and the least separated are merged until all
are clearly apart. The real-photo sets have 130 sketches per hand. The procedural columns are 16 and 32 pixels.

| Separation | Hands found of 3, 3, 3, 4, 8 | Single styles split, of 105 | Pairs of styles found, of 30 |
|---|---|---|---|
| 4.5 deviations along the line between the means | 2, 2, 3, not run | 2, 1 | 16, 20 |
| Mahalanobis distance 4.5, deviation floor 0.1 | 2, 2, 3, 4, 7 | 4, 2 | 18, 27 |
| 5, floor 0.06 | 3, 3, 3, 4, 7 | 7, 3 | 25, 29 |
| **6, floor 0.04** | 3, 3, 3, 4, 7 | 4, 1 | 21, 27 |

None of 21 single real-photo styles was split. The thresholds were chosen on these sets. Hands that share a pen and differ only in
proportions, like the many people who drew the shoes, are one group; the generators do not learn proportions either.

## One hand per sketch

The teacher trains on the largest group, unless the photos determine the groups (bugs/rule-lost-with-large-groups.md).
Conditioning it on the group was considered and not built: it would use all pairs, but
every later stage would still draw one group. A group below the minimum pair count is filled with the most similar other sketches,
because the leakage measurement holds only from that count. Such a style can still mix two hands, and is then reported as poor (bugs/one-hand-marked-as-several.md has the exception).

## A rule beside a second hand

With three groups, the teacher of all pairs cannot reproduce the second hand and is rejected, and the rule was lost with it. `SelectRuleGroups` now keeps, from the largest group down, each one whose garments
differ in color from those of all kept groups. They get a teacher before the largest group alone does, and it must pass the same test.

The color is the median of the photo's middle, and its measure is the accuracy of the nearer mean. In three styles on real photos, with a fill for the darkest 40% and 20% of another hand, the rule's two groups
had 0.85 to 0.87, and the other hand 0.55 to 0.62. The limit of 0.75 was set before.

Two of them were trained at 128 pixels. One filled none of 12 new garments before, and now fills 8 of them, and parts of two more. In the other, the teacher of all pairs is accepted as before, and is marked poor.
The first took 97 CPU-seconds instead of 82, because its second teacher has more pairs. A third is trained only if that one is rejected too.
