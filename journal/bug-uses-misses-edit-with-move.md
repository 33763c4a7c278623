# `studio uses` misses a pair that is edited and moved between two imports (open)

edited-and-moved. Found by a model that reviewed the earlier fixes.

- **How it shows.** The new path lists none of the earlier mixes. The old path still lists them.
- **Cause.** The pair's ID and its path both change, and the histories hold nothing else. So it equals a deletion and an unrelated addition.
- **Rejected.** Linking every added pair to every deleted one would name holders that received nothing. A link by the unchanged photo needs a digest per file in the histories, which was not built.
- **Test.** `TestKnownBugUsesMissAPairThatIsEditedAndMovedBetweenTwoImports`, an expected failure.
