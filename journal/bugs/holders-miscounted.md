# The list of holders had a wrong count and time

pages/04. Found by an independent tester (a model).

- **Symptom.** A holder's count included a mix that had not given it the style, "Latest" was the time of the request, and a studio that
  had left the mix was listed.
- **Cause.** `addHolders` counted every mix, and the record had no time of delivery.
- **Fix.** The count and the time cover the mixes that gave the listed disclosure, and the record stores when it was sent. The
  studio that had left stays listed on purpose: the coordinator still serves it every later version, so omitting it
  would understate what has left.
- **Whether a dropped member may receive versions.** It may. F1 hides a mix only from studios outside its cohort and heads from all but
  the requester, and C9 ends the member's contributions. Consent (F3) is checked against the whole cohort, dropped members included, so an
  owner who excludes that studio later leaves the mix at once (`TestWithdrawalFromADroppedMemberLeavesTheMix`). A studio that has left the
  consortium has no valid key. docs/studio.md and docs/security.md state it.
- **Test.** `TestHolderCountsTheMixesThatGaveItTheStyleAtTheirDelivery`, `TestDroppedMemberStillReceivesVersions`.
- **Cost.** One field per record, in studio store version 3.
