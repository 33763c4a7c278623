# A restore of lost descriptions published the backup's outdated text

review2-restore/06, a regression of 9fbf740, found by an independent tester (a model).

- **How it showed.** Partners saw a text that the owner had replaced after the backup.
- **Cause.** The restored file kept the agent from adopting the coordinator's texts.
- **Fix.** That part of 9fbf740 is undone: a home that has kept its key takes lost descriptions from the coordinator.
- **Test.** `TestRestoreReturnsSingleLostFiles`.
- **Cost.** Texts that the coordinator lacks do not return in such a home. A new machine still gets the backup's texts.
