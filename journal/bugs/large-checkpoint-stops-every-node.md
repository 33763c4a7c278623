# The checkpoint of a large model stalled or stopped every node

review/02 and rounds/05. Found by an independent tester (a model).

**How it showed.** At version 33, a model with 24 million weights kept all nodes from serving for about 5 s. With six plain rows
of that size, the checkpoint exceeded the 256 MiB of one value, and every node exited at each replay.

**Cause.** `Apply` replays 24 versions over all weights and stores the result as one value, whatever the size of the model. A
merged update replays them too.

**Fix.** From feature level 3, a mix whose checkpoint would have more than 2^22 weights has neither checkpoints nor a merged
update. At that size a checkpoint is about as large as the 24 full-budget updates that it replaces. Below level 3, a checkpoint
above the limit of a value is omitted, so a log that has stopped the nodes replays.

**Alternatives.** Folding one version per round would decode and write the whole checkpoint in every round. A lower limit for
manifests would refuse models that work.

**Test.** `TestMixWithALargeCheckpointKeepsItsVersions`. The omission below level 3 needs over 1 GB, so it was checked with real
nodes only.

**Cost.** Such a mix stores one update, of less than 400 KB, per round until its weights expire, and a member that is behind
downloads each of them.
