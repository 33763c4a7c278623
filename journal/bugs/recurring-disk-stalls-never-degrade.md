# Recurring disk stalls never degraded a node (review2-cluster/01)

Found by an independent tester (a model), on separate processes. A regression of cec4656.

- **Symptom.** A node whose file system stalled for 1.4 s of every 2.2 s stayed `healthy` and kept its clients.
- **Cause.** A second slow write was looked for only among the last five writes, which a working disk replaces within milliseconds.
- **Fix.** The node remembers for 30 s when its last two writes of at least 0.4 s ended.
- **Tests.** `TestOnlyRepeatedOrLongDiskStallsMoveTheClientsOfANode` (the case with a gap), `TestEarlierDiskStallCountsOnlyWithinTheStallMemory`.
- **Cost.** Two unrelated stalls within 30 s move the node's studios. Stalls under 1.6 s that are further apart still move none.
