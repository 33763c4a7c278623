# Backups went below an unmounted disk

reports/03, found by an independent tester (a model).

- **How it showed.** `backup-schedule --keep` without the share sent all later backups to the local disk. A node did the same by itself.
- **Cause.** Both created the directory whose absence is the only sign of an unmounted disk.
- **Fix.** A studio creates it only for another directory. A node leaves a marker in it, and names the directory in its home. It records no erasure
  while the marker is missing.
- **Cost.** A replaced disk needs one `mkdir` or `touch`.
- **Tests.** `TestNoChangeOfTheScheduleCreatesAVanishedDirectory`, `TestNodeWritesNothingBelowAnUnmountedDisk`.
