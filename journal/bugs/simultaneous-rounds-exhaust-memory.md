# Rounds that closed together exhausted the memory of every node

review/01. Found by an independent tester (a model).

**How it showed.** One withdrawal gave 100 rounds of a model with 20 million weights their quorum. The nodes needed over 5 GB, and
ran out of 2 GiB at every replay.

**Cause.** Each update started its own goroutine with a whole vector, without a bound.

**Fix.** A semaphore bounds the vectors in use at 2^26 weights (256 MiB), which changes no result and lets an old log replay. From
feature level 3, one command starts no further average after 2^25 weights, and the following ticks commit the other rounds. That
also bounds the time of an entry, and the results that it holds.

**Test.** `TestLoggedCommandAveragesABoundedNumberOfWeightsAtOnce`, `TestOneCommandCommitsABoundedNumberOfWeights`.

**Cost.** Rounds of large models that reach their quorum together commit over several ticks.
