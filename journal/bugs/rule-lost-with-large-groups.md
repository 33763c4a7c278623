# One hand's rule was lost once a group had 64 sketches (K34)

An untried lead, reproduced by a developer (a model). 178d49d has the bug too.

**How it showed.** A fineliner fills exactly the dark garments, 208 of 515 real photos at 128 pixels. The middle of 5 of 42 new dark garments came out
dark, about as many as in a style without fills, and the mix was not poor.

**Cause.** Filled and unfilled sketches are two groups, and the teacher saw only the larger. one-hand-marked-as-several.md had changed only the
verdict of a style so small that both groups were used anyway.

**Fix.** A color style with groups first trains a teacher on all of them. It is kept if it reproduces 0.7 of the difference between every two groups from
upside-down photos, which is the verdict's measure and limit. Otherwise the largest group is trained, with the same result as before.
Now 42 of 42 are filled, in the own style and in a partner's. These are the kept shares, of one teacher each:

| Groups | Share |
|---|---|
| A fill for dark garments | 0.81 |
| A fineliner for dark garments, a brush for light ones | 1.02 |
| A fill at random | 0.07 |
| Two pens at random | 0.01 |
| Two pens, one with tinted photos | 0.13 |
| Two pens, by the garment's shape | 0.03 |
| A fill for dark garments, and a second hand | 0.09 |

**Failed attempt.** A stricter limit of 0.85 rejected the fill.

**Cost.** A color style of several hands trains two teachers, in each update too. Two designers who divide the garments by tone now count as one rule.

**Open.** A rule is still lost if it depends on the garment's shape. One by color is now [kept beside a second hand](../style-groups.md#a-rule-beside-a-second-hand) (`TestTeacherKeepsARuleBesideASecondHand`).
The gray models are unchanged: they keep the backdrop, so a teacher might tell two designers apart by their cameras. That was not measured.

**Tests.** `TestTeacherKeepsARuleThatFormsLargeGroups`, `TestTeacherOfTwoHandsIsThatOfTheLargerOneFromAnyCheckpoint`.
