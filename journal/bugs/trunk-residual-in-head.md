# An unsealed mix added the trunk's rounding error to a head (connectors/12)

- **Found by** an independent tester (a model).
- **Symptom.** In an external model's mix from 1dd2685, the first per-member round was rejected and lost its `local_state`, or, with
  tensors of equal sizes, the head arrived changed.
- **Cause.** The error feedback's residual was passed on from the averaged phases, whose vector is another one.
- **Fix.** A member's first per-member round has no residual, whether that is in memory or from the store.
- **Test.** `TestUnsealedMixDoesNotAddTheTrunksResidualToAHead`.
- **Cost.** None.
