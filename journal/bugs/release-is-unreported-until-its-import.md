# Released pairs marked no mix as outdated until their import

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** After `studio style release` outside the active hours, a partner's mix of that style was not `outdated`. A plain addition marked it at once.
- **Cause.** [The prediction](change-is-unreported-until-its-import.md) took an addition for possible only if the files' bytes had changed. A release or a late admission changes none.
- **Fix.** The compared sum also covers which pairs are held or delayed.
- **Cost.** None.
- **Test.** The case `release` of `TestOnlyAChangeOfTheRevisionIsReportedBeforeItsImport`.
