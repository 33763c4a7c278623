# A restore did not return single lost files of `identity/`

review2-backup/05, found by an independent tester (a model).

- **How it showed.** A home with its key had lost `limits.json`, `descriptions.json` or `authority.pem`. The restore reported success without them.
- **Cause.** A kept key was taken as proof that the settings were kept too.
- **Fix.** The agent never deletes these files, so the restore installs the missing ones, except the [descriptions](bug-restore-publishes-outdated-description.md). `workers.json` and the models stay as they are, because their absence can be a decision.
- **Test.** `TestRestoreReturnsSingleLostFiles`.
- **Open.** A damaged file of settings is neither repaired nor named, and a home that has lost only `profile.json` cannot be restored. No fix was
  tried. The archived profile may be of an earlier authority than the home's key, so installing it needs a check of the consortium.
  `TestKnownBugRestoreRepairsNeitherADamagedSettingNorALostProfile` is the expected failure.
