# A node served a copied `state/` that a power loss then emptied

A lead of an independent tester (a model), seen once under load.

- **How it showed.** Four of five nodes had been copied in within 30 s of a power loss, and the cluster stopped.
- **Cause.** A node synced only what it wrote itself.
- **Fix.** It syncs every file and directory of its replica when it opens it.
- **Cost.** One fsync per file at each start, which was not timed.
- **Test.** `TestOpenedCopyOfAReplicaSurvivesAPowerLoss`.
