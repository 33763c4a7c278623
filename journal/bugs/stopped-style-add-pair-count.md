# `style add` without an agent printed too few pairs

Found by a tester (a model), in [an unreleased change](stopped-style-add-misses-moved-pairs.md).

- **How it showed.** The command printed 1 pair for a style that had 81 once the agent ran.
- **Cause.** A stopped home records no scan, so it counted only the pairs that its log had.
- **Fix.** The table shows `-` for a style that waits for the agent. The JSON keeps the log's count, as its schema now says.
  A count of the files would be wrong too, because only the import tells which pairs are skipped or held.
- **Test.** `TestStyleWithoutAnAgentHasNoPairCount`.
