# The list of holders had a wrong count and time

pages/04. Found by an independent tester (a model).

- **Symptom.** A holder's count included a mix that had not given it the style, "Latest" was the time of the request, and a studio that
  had left the mix was listed.
- **Cause.** `addHolders` counted every mix, and the record had no time of delivery.
- **Fix.** The count and the time cover the mixes that gave the listed disclosure, and the record stores when it was sent. The
  studio that had left stays listed on purpose: the coordinator still serves it every later version, so omitting it
  would understate what has left.
- **Test.** `TestHolderCountsTheMixesThatGaveItTheStyleAtTheirDelivery`, `TestDroppedMemberStillReceivesVersions`.
- **Cost.** One field per record, in studio store version 3.
