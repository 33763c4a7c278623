# Concurrent drawings took 8 GiB

stress/05, found by an independent tester (a model), and R37.

- **Symptom.** With 15 designers at `--size 4096` on 4 cores, the agent reached 7,994 MiB and lost its session 3 times.
- **Cause.** Only each request's threads were bounded, so 240 rasterized at once and delayed the heartbeats.
- **Fix.** All requests take turns for each photo, in one thread per core and at most 16. Small requests have a second such pool, so a slider waits for no batch.
  The same run peaks at 640 MiB and keeps its session. `style split` now also reads 256 pairs at a time, and keeps only their descriptors.
- **Cost.** Batches use at most 16 cores together. The time of a single drawing and the split's memory were not measured.
- **Tests.** `TestConcurrentBatchesShareTheThreadsAndDelayNoSmallRequest` and `TestPairsInPartsHaveTheSameGroups`.
