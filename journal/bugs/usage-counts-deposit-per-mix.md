# `admin usage` counted a deposit once per mix

admin/11, found by an independent tester (a model).

- **Symptom.** A studio that had uploaded 11 kB and was off showed 107 kB after 10 mixes.
- **Cause.** Each mix recorded the size of its deposits as accepted bytes.
- **Fix.** From feature level 5, only the first mix that has a deposit records it. For earlier mixes, `admin usage` identifies a deposit by its style, model,
  revision and time. Two deposits for single mixes that arrived within one tick count as one there.
- **Tests.** `TestUploadOfADepositCountsInOneMix` and `TestUsageCountsADepositOfFeatureLevel4Once`.
