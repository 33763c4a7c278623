# A restore did not return single lost files of `identity/`

review2-backup/05, found by an independent tester (a model).

- **How it showed.** A home with its key had lost `limits.json`, `descriptions.json` or `authority.pem`. The restore reported success without them.
- **Cause.** A kept key was taken as proof that the settings were kept too.
- **Fix.** The agent never deletes these files, so the restore installs the missing ones, except the [descriptions](restore-publishes-outdated-description.md). `workers.json` and the models stay as they are, because their absence can be a decision.
- **Test.** `TestRestoreReturnsSingleLostFiles`.

## Damaged files and a lost profile

- **How it showed.** With a damaged `limits.json`, the restore exited with 0 and the agent did not start. Without `profile.json`, it failed.
- **Cause.** The restore checked the archive's files but not the home's, and could not identify a home without its profile.
- **Fix.** Once the home is known to be the backup's studio, each damaged file is named, kept as `NAME.unreadable` and treated as lost, so no
  token or worker returns. Without a profile, the certificate identifies the home: it needs the backup's name, and its authority or a kept store.
- **Where a loss would share more.** Sealing keys and models are replaced atomically, because their absence means a new machine or a disabled
  model. A record of the styles is replaced only by its copy in `state/`. The backup's consent is intersected with the coordinator's, which
  misses an unconfirmed withdrawal, so a home with `sharing-pending` gets a consent that shares nothing.
- **Rejected.** Copying the backup's file over each damaged one. That revives revoked tokens and workers, and releases held pairs.
- **Cost.** The owner repeats later changes, and sets the consent again if a change was unconfirmed. An account that was removed after the backup
  returns without a token, as in every restore. A damaged key is not replaced without a common sealing key or a kept store.
- **Test.** `internal/studio/backup/home_damage_test.go`.
