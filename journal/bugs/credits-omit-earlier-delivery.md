# Credits and reuses were miscounted

admin/07 and R21, and leads of an independent tester (a model).

- **Symptom.** Uses of a named style that was delivered below feature level 4 stopped counting once it was withdrawn. A reuse stayed listed although its mix
  failed. An export that was refused for its size counted.
- **Cause.** Those levels recorded a holder without its style, so the present consent stood in for it. Only a completion deleted a reuse. The export counted before its check.
- **Fix.** A report names a mix that has the style, and from level 5 the coordinator accepts that mix's record as proof. Remembering each style at its
  withdrawal would miss those that were withdrawn before the upgrade. A failure or a cancellation deletes the mix's reuses, because no generator draws before the completion.
- **Cost.** One read of a mix per such reported use. The proof lasts as long as the mix's audit record, and needs an upgraded requester.
- **Not changed.** A rolled-back home that draws offline and restarts before it connects can undercount that day. Storing the total from before those sketches would
  let a later restore count them twice. A mix that a recovery forgets keeps its holder's record, because the recovery may have lost its delivery.
- **Tests.** `TestMixOfAnEarlierLevelShowsTheDeliveryOfAStyleThatIsNoLongerShared`, `TestReuseOfAMixWithoutAGeneratorIsDeleted` and `TestRefusedExportGivesNoCredit`.
