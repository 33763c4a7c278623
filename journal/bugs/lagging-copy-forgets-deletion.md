# A pair that a lagging copy had lost was deposited again

Found by a developer (a model).

**How it showed.** The deposit ended, but the other home returned with the pair in its copy and deposited it again. A standby also kept warm starts and checkpoints of its last term.

**Cause.** A lagging copy recorded nothing, and those files are not replicated, so no deletion reached them.

**Fix.** The copy lists such pairs in a replicated table, and the next scan of a directory that counts withdraws them. A record in the decision log was rejected: a lagging copy
cannot admit a pair, so one that returned would not serve again. A home deletes its warm starts and checkpoints when it becomes the standby.

**Cost.** The first live-round mixes after a home's return train without warm starts. A home that is promoted without the table is not stale for that reason.

**Test.** `TestPairThatALaggingCopyHasLostStaysOutOfTheOtherHome`, `TestFollowerKeepsNoWarmStarts`, `TestStandbyKeepsNoDecodedImages`.
