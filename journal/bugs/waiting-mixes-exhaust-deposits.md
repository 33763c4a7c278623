# Waiting mixes used up a partner's deposits

deposits/01 and stress/01, found by an independent tester (a model).

- **Symptom.** Beside 512 mixes that waited for one studio, no mix with another completed, and only a log said why.
- **Cause.** One limit covered all kinds of deposit, also those of cancelled mixes.
- **Fix.** Each kind has its own bound, mixes that can proceed go first, and a refusal is a problem in the owner's status. See [the design](../deposits-under-change.md).
- **Cost.** A studio can have 4,096 deposits of unfinished mixes.
- **Tests.** `TestDepositsOfUnfinishedMixesDisplaceNoOther`, `TestBlockedMixesLeaveSpaceForTheOthers` and `TestOwnerSeesWhyAMixGetsNoDeposit`.
