# Pairs of two definitions fell into the default style at a rename

review2-agent/01, a regression of c0871d4, found by an independent tester (a model).

**Symptom.** Pairs that were first seen while two definitions listed them entered the private default style when their directory
was renamed, and were later shared with it.

**Cause.** They now had a recorded style, so they were no longer frozen as unknown, and that style did not count as a definition.

**Fix.** They leave that style without a release only for a definition that encloses no unmatched line.

**Test.** `TestNewPairsOfTwoDefinitionsStayOutOfTheDefaultStyle`.

**Cost.** After such a rename they need a release, also to enter a corrected definition.
