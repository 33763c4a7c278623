# A hatch of an even period counted as two hands

Seen by an independent tester (a model). A smaller group of outlines then won, and the mix was not poor.

**Cause.** A sketch is described at half its size, where a line of 2 pixels is black or gray by its position.

**Fix.** The features of the texture are averaged over the four shifts by one pixel. None of 38 single styles is split, as before, and 37 of 40 pairs of styles are separated instead of 36.

**Cost.** Finding the groups takes 0.34 CPU-seconds per style instead of 0.18.

**Test.** `TestPhaseOfAHatchDoesNotSplitAHand`.
