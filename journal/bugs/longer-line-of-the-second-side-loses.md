# A private style's pairs stayed in a shared definition if its lines named their second side (review5-files/02)

Found by an independent tester (a model). 178d49d has the bug too.

**How it showed.** `train/` had sketches `N_A.png` and photos `N_B.png`, and the shared style `season` was `train/season`. `style add client` with 70 of the photos
succeeded, but `client` had no pair, no problem was reported, and a partner's mix learned from all 150.

**Cause.** Every line that contained a pair's first file preceded every line that contained its second.

**Fix.** The lines of both files are ranked together: one that names a file, and then the deepest directory. Equal lines on two sides conflict, like equal lines on one.
Three other comparisons of lines ignored the other side, and now use `AddCounterparts`: what `style add` takes, what `style remove` returns, and which definition encloses an unmatched line.

**Cost.** Existing definitions with equal lines on two sides lose those pairs until one line is removed, and the problem says so. While a line is unmatched, a scan makes one more pass over the paths.

**Tests.** `TestLongestLineWinsOnEitherSide`, `TestNewDefinitionTakesTheLinesOfTheOtherSide`, `TestUnmatchedLineIsInsideADefinitionOfTheOtherSide`, `TestRemovedStyleReturnsTheLinesOfTheOtherSide`.
