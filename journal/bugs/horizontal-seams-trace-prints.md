# A style of a few horizontal seams traced the photos' prints

Found by a tester (a model), and explained by another. Judgements of sheets are model-labelled.

**How it showed.** A teacher of an outline with three horizontal seams also drew some folds and prints, and so did its partners, without a `poor` mark. Release 2f407166 drew them too.

**Cause.** `tracingTest` correlates the ink and the photo's edges in 25 cells of 64 pairs. A horizontal seam moves in or out of a whole row of cells, so the test has a fifth of the samples that it seems to have.
Of 8 such styles on real photos, 3 had 0.08 to 0.11, and the reward for edges began at 0.07.

**Fix.** Without a hatch, the reward of a `-v3` teacher rises from 0.13 to 0.15. The styles that trace had 0.26 or more, except the peak's hatch with 0.16, which keeps its limits. With the same seed, the style no longer draws prints.

**Failed.** I suspected the garments' sizes. Removing the effect of a cell's area or height left 0.12 to 0.13, and removing each garment's mean left 0.12 and took all of the hatch's correlation.

**Open (traced-prints).** Chance can still exceed the new limit, or the old one if the seams count as a hatch.

**Test.** `TestHorizontalSeamsRarelyGetTheEdgeReward`.
