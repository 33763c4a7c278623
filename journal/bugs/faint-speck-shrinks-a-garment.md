# A faint speck shrank a garment with proportions

**Found by** `test_proportions_give_the_shape_that_draw_gives`, after a change of the training gave its briefly trained generator a faint speck on the backdrop. `draw` made the garment a fifth
smaller than the Python client did.

**Cause.** A pen that is wide enough to be traced as a fill leaves no outline layer. The garment's bounding box was then that of all shapes, and the garment shrank until the speck fit the frame.

**Fix.** Without an outline, only the shapes with at least 40% of the darkest ink count, which is the Python client's rule.

**Test.** `TestFaintSpeckBesideAGarmentWithoutAnOutlineKeepsItsSize`
