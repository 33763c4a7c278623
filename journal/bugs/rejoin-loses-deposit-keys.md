# A new join made generators unrecoverable

admin/04 and deposits/08, found by an independent tester (a model).

- **Symptom.** After the documented restore and join, a generator could not be trained again, although nobody had withdrawn anything.
- **Cause.** The join deleted the keys that were wrapped for the studio, and partners wrap none for superseded deposits.
- **Fix.** The coordinator retains the keys of used deposits, only for the mixes that have them and only for the same head key. New mixes still wait for the partner's
  key, and the group key is still retired. A recovery that warns still ends every deposit, because it may have lost a withdrawal.
  One that does not only suspends them ([the design](../deposits-under-change.md#a-recovery-that-loses-nothing)).
- **Cost.** One record per key set and rejoined studio.
- **Tests.** `TestUsedDepositOutlastsTheRequestersNewJoin`, `TestDepositsOutlastALosslessRecoveryOnceTheirOwnerHasReported` and `TestReplacedHomeRecoversWhileThePartnerIsOff`.
