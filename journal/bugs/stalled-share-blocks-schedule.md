# A stalled share ended backups silently, and blocked `--off`

reports/02 and 10, found by an independent tester (a model).

- **How it showed.** No further backup and no problem for seven intervals. A change whose rotation failed said "the schedule is unchanged", although
  it had changed.
- **Cause.** A backup held the schedule's mutex during every call on the share, only returned errors were reported, and the errors of writing and
  rotating were joined.
- **Fix.** Calls on the share run in goroutines that a change or a stop abandons. The status reports the age of an overdue backup. A failed rotation
  is a problem of its own.
- **Tests.** `TestStalledWriteBlocksNoChangeOfTheSchedule`, `TestFencedHomeReportsTheAgeOfItsBackup`,
  `TestUndeletableBackupIsAProblemAndFailsNoChange`.
