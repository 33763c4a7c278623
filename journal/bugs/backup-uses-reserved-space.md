# Small backups used the reserved space

**IDs:** operator/09. **Found by** an independent tester (a model).

**How it showed.** With 100 MiB free, backups of 10 MB filled the disk. **Cause.** The first check came after 16 MiB.

**Fix.** The writer checks before its first write, and never writes more than the space above the reserve at its last check.

**Test.** `TestBackupThatWouldFillTheDiskFailsAndKeepsTheEarlierOnes`. It relied on an unchecked small backup, and now fails a backup of one byte.

**Cost.** None.
