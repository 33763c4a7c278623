# A restored copy deleted the live studio's backups

reports/01 and 08, found by an independent tester (a model).

- **How it showed.** A backup that was restored into another home wrote its old state as the newest backup, and deleted a live one. After the loss of
  `state/`, rotation deleted the ledger's last copy.
- **Cause.** Rotation took every file with the schedule's key for its own, and the key is in each backup.
- **Fix.** A home deletes only its own [series](../backup-series.md), and a copy begins one only once the coordinator has admitted it.
- **Cost.** An ended series stays until the owner deletes it. Each of a studio's two homes keeps its own count.
- **Tests.** `TestCopyWritesOnlyOnceAdmittedAndDeletesNoBackupOfItsOriginal`, `TestRotationKeepsACopyOfEveryLostItem`.
