# A backup from a full disk was not recorded in its home

load10/01, found by an independent tester (a model). A remainder is open.

- **How it showed.** A restore of that backup into the same home warned that it may be later than the home, and ended a later token and worker.
- **Cause.** A backup must succeed on a full disk, so it ignores a failed update of `backup-history.json`. Nothing repeated the update.
- **Fix.** The agent keeps the digest in memory, and stores it at its next backup or when it stops. A first attempt without the latter failed the tester's script.
- **Still open.** A kill before either loses the entry, as does a stop while the disk is full. In the second case the home equals an image from
  before the backup, which must share less, so no fix exists. A retry by a timer would narrow the first, and was not built.
- **Tests.** `TestNextBackupRecordsAnUnrecordedArchive` fails without the fix. `TestPendingArchiveIsRecordedWithoutAnotherBackup` covers the function
  that a stopping agent calls, and only the tester's script that call. `TestKnownBugArchiveStaysUnrecordedAfterAKill` is the expected failure.
- **Later.** A redesign replaced these tests. [The present state](../delisted-bugs.md) has their successors.
