# A configured passphrase file made `backup-schedule` fail

An unreleased regression, found by an independent tester (a model).

- **How it showed.** With `passphrase-file` in `config.yaml`, showing the schedule failed with "--passphrase-file needs DIR".
- **Cause.** `Flag.Changed` is also set by the configuration file.
- **Fix.** `isOnCommandLine` tells the sources apart.
- **Tests.** `TestBackupScheduleIgnoresAConfiguredPassphraseWithoutADirectory`.
