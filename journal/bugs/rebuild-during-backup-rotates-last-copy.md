# Rotation deleted the last copy of a record that the store had lost

Found by an independent tester (a model).

- **How it showed.** A backup's export found a damaged ledger entry and rebuilt the store. The earlier backups were then deleted. A deleted log of the
  store lost records without any rebuild.
- **Cause.** The backup wrote its series' ID back into the rebuilt store. A missing log cannot be detected.
- **Fix.** A second file has the ID, and is written only before a series' first export. A backup rotates only if that file is still there. It
  first flushes the store, so each of its records is in a table, whose loss causes a rebuild.
- **Cost.** One flush per scheduled backup.
- **Tests.** `TestRebuildDuringABackupEndsItsSeries`, `TestLostStoreLogCostsNoRecordOfAScheduledBackup`.
