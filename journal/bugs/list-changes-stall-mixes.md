# A partner's list changes stalled mixes, which then dropped it

stress/10, found by an independent tester (a model).

- **Symptom.** With an unrelated studio replaced every 3 s, 36 of 200 mixes completed in 130 s.
- **Cause.** Each shorter list ended the deposit for every mix, and each mix then downloaded and trained alone.
- **Fix.** The unfinished mixes that the list still allows keep the deposit, and share their trainings. See [the design](../deposits-under-change.md).
- **Cost.** The deposit is stored until the first hourly sweep after the last such mix.
- **Tests.** `TestShorterListLetsAMixFinishWithItsDeposit` and `TestChangesOfOthersAccessRepeatNoTraining`.
