# Two tests needed a handler to start within 500 ms

A lead of a model that read the tests. No failure was observed.

- **Cause.** `TestVetoThatArrivesAfterTheEndIsReportedAsTooLate` and `TestOnlyAChangeHasAnUnknownOutcomeWithoutTheCoordinator` shortened the
  wait for a stopped coordinator with a deadline of the request. That deadline also covered everything before the coordinator call.
- **Fix.** The requests have no deadline. The tests shorten the agent's own timeout, which starts at that call. The assertions are unchanged.
