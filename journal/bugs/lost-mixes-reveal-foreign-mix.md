# A Hello revealed other cohorts' live mixes

- **Found by** an independent tester (a model).
- **Symptom.** `lost_mixes` named a live mix of other studios, but not a nonexistent one.
- **Cause.** `HasLostVersion` did not know its caller.
- **Fix.** It answers only for a member of the cohort.
- **Tests.** `TestHeldVersionIsLostIfItIsAbsentOrHasAnotherHash`.
