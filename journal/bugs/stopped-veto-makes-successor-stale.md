# A veto in a stopped home made the successor stale

Found by an independent tester (a model), in [the last promise check](../promise-check-round-end.md).

- **How it showed.** The owner ran `studio veto` in the killed agent's home. The synchronized successor then ended all standing deposits and admitted no pair, until that home ran again.
- **Cause.** The veto was committed to the decision log. The commit point lists only IDs, so a home that lacks any record must assume that it withdrew a pair.
- **Fix.** Once the coordinator has confirmed the drop, a home with a standby orders the veto by an insertion, and does not commit it. The successor sees the drop in the mix, and gets the record by the merge.
- **Test.** `TestVetoInAStoppedHomeKeepsTheSuccessorCurrent`.
- **Cost.** The successor's `studio history` lacks the veto until the merge, and does not say so. A veto whose drop has failed, or one below feature level 5, is still committed.
  So is every other restriction, because the successor must not overlook it. The manual now says that.
