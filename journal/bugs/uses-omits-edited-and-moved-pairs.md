# `studio uses` omitted the mixes of pairs that were edited and then moved

consent2/01, found by an independent tester (a model).

- **How it showed.** After sketches were retouched and their directory was renamed, `uses` listed no mix and no holder for the new path or for a style defined on it.
- **Cause.** A pair's ID is a hash of its content. The query took one step from a path to the IDs that had been there, and the new path had only the edited ID.
- **Fix.** `findPredecessors` links each ID to the previous one at its path, unless that one has only moved. Both queries follow the links transitively.
- **Test.** `TestUsesFollowAPairThatWasEditedAndThenMoved`, `TestPairIsNoEditOfOneThatHasMovedFromItsPath`.
- **Cost.** Another photo under a deleted one's name counts as an edit, so `uses` can list too much. An edit and a move between the same two imports leave no link in the histories.
