# A style that lost its marks among seams had no `poor` mark (K4)

Found by independent testers (models), and again in a developer's blind test.

**How it showed.** Rings, topstitching, lacing and a wavy hem line were missing from every sketch, and the mix was `complete` without a mark.

**Cause.** The verdict compared ink and slopes, which traced seams supply as well.

**Fix.** It also learns a template of the mark. [verdict.md](../verdict.md#fourth-design-templates) has the steps and the blind test: 7 of 9 such styles are marked, instead of 3.

**Open.** Gray blots, and some topstitching. `TestLostMarksWithoutARepeatedShapeAreVisible` is the expected failure. The marks themselves are still not learned.

**Test.** `TestOnlyASystematicDifferenceExceedsTheLimit/lost_crosses`.
