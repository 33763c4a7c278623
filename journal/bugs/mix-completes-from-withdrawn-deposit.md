# A waiting mix trained from a deposit after its withdrawal

sharing/04 and R56, found by an independent tester (a model).

- **Symptom.** A mix that waited for the requester's active hours drew a mark that the partner had withdrawn meanwhile. So did a reused generator.
- **Cause.** Consent was checked only at the download.
- **Fix.** `CompleteMix` checks each deposit and origin, and the agent shows the generator only afterwards. See [the design](../deposits-under-change.md).
- **Cost.** The generator appears one round trip later. A withdrawal during the training repeats it.
- **Tests.** `TestNoMixCompletesFromAWithdrawnDepositAndNoOtherIsRefused`, `TestWithdrawalDuringTheTrainingDiscardsTheGenerator` and
  `TestWithdrawalFromTheOriginDiscardsAReusedGenerator`.
