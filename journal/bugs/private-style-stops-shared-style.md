# An ambiguous private style stopped the shared style of its layout (review5-agent/02)

Found by an independent tester (a model). It is a regression of 1a1926a; see definition-swaps-sides.md.

**How it showed.** The shared default style had 150 clear pairs in `trainA` and `trainB`. After 300 pairs with colored washes were added as a private style, it had no pairs.
Two clear styles with opposite sides were refused too.

**Cause.** `decideSides` refused an undecided layout before it looked at the style's own pairs.

**Fix.** In an undecided layout, a style with at least 15 pairs is judged as a layout of its own. That is the size of the sample on which a layout is judged.

**Cost.** A clear style is still refused if the whole layout points to the opposite sides, because either guess can be the wrong one.

**Tests.** `TestClearStyleKeepsItsPairsInAnAmbiguousLayout` and `TestClearStylesOfAnAmbiguousLayoutCanHaveOppositeSides`. On the real programs, the default style keeps its revision.
