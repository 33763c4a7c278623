# A restore withdrew a style that was shared after the backup

operator3/04

- **Found by** an independent tester (a model).
- **Symptom.** After a backup, a join and `studio share`, restoring that backup silently unshared the style, and a partner's mix failed.
- **Cause.** Every backup with another TLS key counted as possibly later than the home, so both consents were intersected.
- **Fix.** `identity/backup-history.json` lists the digests of the archives that a home has written or restored, and of their
  predecessors. Such an archive changes neither the consent nor the descriptions nor the owner's default style. Any other still restricts the
  consent, and the command reports that. A join without an intact profile removes the history, because it takes the coordinator's consent.
- **Rejected.** Skipping the intersection if a sealing key is common. After a join and the restore of an earlier backup, a later
  backup's withdrawal would be ignored.
- **Test.** `TestOnlyABackupOutsideTheHistoryRestrictsSharing`, `TestHistoryIsRemovedOnlyWithoutAProfile`.
- **Cost.** A new file, with one digest per backup. The first restore of a release's backup into a home that has joined since still intersects.
