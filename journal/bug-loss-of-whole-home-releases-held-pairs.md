# The loss of a whole home without a backup releases held pairs (open)

lost-holds. Found by a model that reviewed the earlier fixes.

- **How it shows.** The new home gives every pair to the style in which its files are.
- **Cause.** No disk has the record any more. The data set gets no file but `styles/NAME.txt`, and the coordinator must not learn file names or private styles, so no third copy is possible.
- **Test.** `TestKnownBugLossOfBothDirectoriesReleasesHeldPairs`, an expected failure.
