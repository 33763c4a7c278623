# `ReadPairs` did not serve one revision (connectors/08, connectors/17, connectors/19)

- **Found by** an independent tester (a model).
- **Symptoms.** A pair that was unusable at the default image size reached a trainer of another size, and stayed in its cache after
  the deletion (08). A rename during a read gave duplicates in place of other pairs (17). Additions restarted a read without end (19).
- **Cause.** A page was a range of a new import of the newest files, in name order, but its label was the revision: a hash of the set
  of pairs that are usable at the default size.
- **Fix.** A page is now a function of its label: the revision's pair IDs, sorted, without those that are unusable at the reader's
  size. `ReadPairsRequest.data_version` continues an earlier revision while none of its pairs has been deleted.
- **Tests.** `TestReaderKeepsItsRevisionUntilAPairIsDeleted`, `TestReaderReceivesNoPairThatTheRevisionLacks`.
- **Cost.** Pairs no longer arrive in name order, and copies of one pair arrive once. The request has a new optional field.
