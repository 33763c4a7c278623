# An agent that woke after a takeover wrote the newest backup

Found by an independent tester (a model).

- **How it showed.** A restore of the latest backup lacked an account that the successor had confirmed. The same happened without a standby, after a
  restore on another machine.
- **Cause.** The schedule relied on the last known state of the session.
- **Fix.** A scheduled backup takes its time first, and confirms the lease before and after its export. A studio without a standby has no
  lease, so an agent also waits after a gap in its polls, as it does at its start.
- **Cost.** An agent that reaches neither its standby nor the coordinator writes no scheduled backup, and reports the age of the last. After a
  sleep, a backup is 20 s late, or a minute while offline.
- **Tests.** `TestBackupNeedsTheLeaseAtItsStartAndEnd`, `TestResumedAgentWaitsForItsSessionBeforeABackup`.
