# Blends with a dark fill ignored their weights (sketches/01)

Found by an independent tester (a model).

**How it showed.** At 256 pixels, a share of 50% drew 97% of a fill, with white spots on real photos. The mixes were complete and not poor.

**Cause.** The thresholds of the ink transport oscillated, and the transport amplified a fill's noise.

**Fix.** The solver's rate is below its stability limit, and fills are cross-faded, in Go and in Python. See [blends-with-fills.md](../blends-with-fills.md).

**Cost.** About 4 ms per blend. Every blend at 256 pixels changes a little, also of stored generators.

**Tests.** `TestInkOfEachStyleFollowsItsShare`, `TestBlendOfFlatTonesHasNoBlotchOrHalo`, `test_blend_of_thin_and_thick_lines_equals_that_of_go`.
