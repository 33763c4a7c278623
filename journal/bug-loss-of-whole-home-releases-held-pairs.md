# The loss of a whole home without a backup releases held pairs (open)

lost-holds. Found by a model that reviewed the earlier fixes.

- **How it shows.** The new home gives every pair to the style in which its files are.
- **Cause.** No disk has the record any more. The data set gets no file but `styles/NAME.txt`, and the coordinator must not learn file names or private styles, so no third copy is possible.
- **Why the holds cannot return.** Take two studios that moved the same private pairs into the shared style while paused, of which one then released them. A release writes only to the home. After its loss, both have the same data set and give the same `studio join`, so the agent must treat both alike.
- **Options, none of them built.** A record in the data set breaks the promise that only definitions are written there. A record at the coordinator cannot be encrypted, because every key was in the home, and plain content IDs would let the coordinator count private pairs and test for a known one. Holding all pairs after every join without a home is safe, but overrides the `--share-with` that the owner has just stated, and stops the mixes of studios that never had a hold.
- **Test.** `TestKnownBugLossOfBothDirectoriesReleasesHeldPairs`, an expected failure.
