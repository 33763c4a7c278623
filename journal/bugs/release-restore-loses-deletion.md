# An agent did not repeat a deletion that a restore by 178d49d had lost

review6-home/05, found by an independent tester (a model).

- **How it showed.** Under 178d49d: a backup, `mix delete` and a restore. After the upgrade and a loss of the home, the mix was listed again.
- **Cause.** That restore recorded no time, so `ListMixesResponse.restore_unix_ms` was 0.
- **Fix.** The field then has the number of restores. Agents compare it only for equality.
- **Rejected by reasoning.** Comparing the deletions at every start of an agent: clusters that were never restored would pay for it.
- **Cost.** Agents make the same further reads on such a cluster as on any other restored one.
- **Test.** `TestEachRestoreWithoutARecordedTimeIsReportedToTheStudios`.
