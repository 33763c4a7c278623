# A mix waited for a deposit that no partner would make

R24 and R25, recorded when deposits were built.

- **Symptom.** A budget below a delta and a head waited until the absence timeout. A requester with only private styles waited for a sleeping partner with larger images.
- **Cause.** Admission checked each part alone, and a profile had only the image sizes of shared styles.
- **Fix.** Admission checks the sum. A profile has the image sizes of private styles, which the catalogue omits and `ListDeposits` merges with the others.
- **Cost.** A partner's agent can infer such a size, as it could from the model of a mix.
- **Tests.** `TestMixOfDepositsNeedsABudgetForADeltaAndAHead` and `TestPartnerDepositsForTheImageSizeOfAPrivateStyle`.
