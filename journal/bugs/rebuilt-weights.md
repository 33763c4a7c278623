# A rebuilt home refreshed with the weights that a partner's terms had lowered (rebuilt-weights)

- **Found by** a developer (a model), as the remainder of [an earlier fix](refresh-loses-requested-weights.md).
- **Symptom.** A home that had copied a mix from the coordinator kept a share at 10% instead of 60% after the limit had ended.
- **Cause.** Only the home's record had the requested weights.
- **Fix.** From feature level 5, the request has them in `sealed_requested_weights`, which only the requester can decrypt.
- **Rejected.** Adding them to `sealed_own_styles`. A home without the key would then take an undivided share for a lost blend.
- **Cost.** About 160 bytes in a mix whose weights were lowered, from which its members can tell that. Histories omit the field, because those of 2f407166 would differ.
  A mix from below level 5 still has only the lowered weights.
- **Tests.** `TestRebuiltHomeRefreshesWithTheRequestedWeights`, `TestRequestedWeightsAreStoredFromLevel5AndMayDifferInARepetition`, `TestHistoryOmitsTheRequestedWeightsThatAnOlderMemberDoesNotRecord`.
