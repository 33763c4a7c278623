# One hand was marked poor as several hands (review2-files/03)

Found by an independent tester (a model), in 66acae7.

**How it showed.** A hand fills exactly the dark garments. With 70 pairs the generator followed that rule on 40 of 40 new photos, but the mix was `poor`.

**Cause.** The verdict counted the groups of the sketches, which a rule forms as well as a second hand.

**Fix.** If a small group was filled up, the teacher draws the selected photos upside down. If its sketches keep 0.7 of the difference between the
groups, the photos determine the group, and the style is not poor. These are the kept shares of teachers of 70 real photos at 128 pixels:

| Groups | Teachers | Photos as trained | Upside down |
|---|---|---|---|
| A fill for dark garments | 3 | 1.01 | 0.95 to 1.01 |
| A fill at random | 2 | 0.74, 0.83 | 0.33, 0.39 |
| Hatching or a thick pen at random | 2 | 0.28, 0.12 | 0.21, 0.07 |

**Failed attempt.** With the photos as trained, a teacher that had memorized the random fills came too near to those of the rule.

**Cost.** About 64 more drawings in the one-time training of such a style. A rule that depends on which way up a garment is may still count as
two hands; that was not measured.

**Tests.** `TestGroupsThatThePhotosDetermineAreOneHand`, `TestVerdictReportsATeacherOfSeveralHands`.
