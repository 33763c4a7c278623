# An upgraded agent gave its tasks to workers of 2f407166

**Found by** a tester (a model), on real processes.

**How it showed.** A running worker reconnects within a second of its agent's upgrade. It then skipped 62 and 153 of 400 valid BMP photos as corrupt, which were those that it happened to get.
It also ran the one-time training with the earlier code, and the agent kept that result and its deposit.

**Cause.** The agent compared only the digests of the models' layouts. This is the first release that changes the decoders and the training but no layout.

**Fix.** A worker sends `executor.TaskVersion`, and the agent refuses any but its own. The worker exits and says which release to install, as for a missing model.

**Cost.** A studio has no workers between its agent's upgrade and theirs. An agent of 2f407166 still accepts a worker of this release.

**Test.** `TestWorkerWithTheSameModelsAndAnotherTaskVersionIsRefused`
