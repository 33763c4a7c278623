# A takeover and its reversal discarded `studio limits`

- **Found by** an independent tester (a model).
- **Symptom.** The limits returned to the flags' values, although no flag had changed.
- **Cause.** Both homes used one record, so the other's flags counted as a change.
- **Fix.** Each home has its own record. The pause, which concerns the studio, has a third.
- **Cost.** A standby no longer inherits the agent's limits.
- **Tests.** `TestEachHomeKeepsItsLimitsAndBothShareThePause`.
