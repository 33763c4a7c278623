# An earlier release's backup revived tokens and workers

Found by an independent tester (a model), with the real programs of each release.

- **Symptom.** Under 1dd2685, 178d49d or 88e3997, an owner wrote a backup and then revoked a worker. After the upgrade, `studio restore` of that backup
  admitted the worker again. With the first two releases, a removed account's token worked again too, although `docs/limits.md` said that it
  does not. A session that had been signed out returned in the same way.
- **Cause.** Those releases revoked by deleting the entry, so the migrated home has no tombstone, and the union took the backup's value.
- **Fix.** A restore omits an earlier release's token, session or worker of which the home has no record, as it already omitted such a model. A home that a
  restore has created still takes them, because it can have revoked none without a tombstone.
- **Cost.** An existing home that is older than such a backup, or has lost its `accounts.json` or `workers.json`, gets the accounts without their tokens, and no
  workers. The owner runs `studio account reset` and `studio worker add`. Two such backups in one new home still give the union of their tokens, until it joins.
- **Test.** `TestOldBackupRevivesNoTokenSessionOrWorker`.
