# A valid delta of several large tensors stopped every node

rounds/01. Found by an independent tester (a model).

**How it showed.** With a model of six tensors of 589,824 weights, a delta near `max_delta_norm` was accepted. Every node then
exited in `Apply`, and again at each restart.

**Cause.** `computeMean` decodes a large tensor in segments, and checked the norms again. The decoder of each later segment still
held the squared sum of the previous tensor. An error of the arithmetic was fatal.

**Fix.** The mean reads deltas as `measuredDeltaPayload`, without a second check. The check never affected a value, so a log with
such an entry replays to the right mean.

For the whole kind, an error that depends only on the payloads no longer stops the node. It sets `MixRecord.failure`, and the next
tick fails that mix. Ending the mix where the error is found would depend on the batch, because versions are computed late and in
parallel. An error of the store or a wrong hash still stops the node.

**Test.** `TestDeltasAtTheNormBoundOfSeveralSegmentedTensorsAreAveraged`, `TestVersionThatCannotBeComputedFailsOnlyItsMix`.

**Cost.** One more field in a record, and one pass over the live mixes per tick.
