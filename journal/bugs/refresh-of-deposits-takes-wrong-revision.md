# A refresh of deposits never ended, or lacked added pairs

deposits/02 and sketches/08, found by an independent tester (a model).

- **Symptom.** While a partner added pairs, a refresh waited until it dropped that partner. Just after an addition, it completed with the old revision.
- **Cause.** The coordinator required the revision that was published at each moment.
- **Fix.** An online agent confirms the deposit that has the pairs of the request. See [the design](../deposits-under-change.md).
- **Cost.** A refresh waits for a scan at each online member, and for a member's active hours if it has added pairs.
- **Tests.** `TestRefreshEndsAlthoughEachTrainingLacksALaterPair`, `TestRefreshHasThePairsThatAnOnlinePartnerHasNotImported` and
  `TestRefreshTakesTheRevisionThatAnOfflinePartnerHadPublished`.
