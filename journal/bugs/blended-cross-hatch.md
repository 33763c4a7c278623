# Half a share of a dense cross-hatch becomes dots (open)

Found by a tester (a model). Judgements of sheets are model-labelled.

**How it showed.** An even blend of a fineliner and a dark cross-hatch with a period of 8 pixels drew a grid of dots at 256 pixels. From the same generator, 2f407166 drew lines. A single direction stays lines. A period of 12 pixels became dots too.

**Cause.** The transport moves ink toward darker neighbors, and the crossings have the darkest. The release's [oscillating solver](../blends-with-fills.md) did not converge there.

**Attempt.** With a `DetailWeight` of 0, 0.5, 1, 2 and 4, the lines of a drawn cross-hatch have 0.66, 0.61, 0.57, 0.51 and 0.46 of their crossings' ink. Cross-fading dense lines like a fill was not tried. It would
also change the blends of dense seams, and the Python client.

**Test.** `TestKnownBugHalfOfACrossHatchKeepsItsLines` is an expected failure.
