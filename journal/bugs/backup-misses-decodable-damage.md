# A backup did not find damage of an identity file that still decodes

decodable-damage. Found by a model that reviewed the earlier fixes.

- **How it showed.** One changed bit in a name or a value of a JSON file was archived, and the command exited with 0.
- **Cause.** These files had no checksum.
- **Fix.** Each JSON file and model has a CRC-32. Every reader verifies it, or the agent's next write would give the damage a valid checksum.
  The backup also verifies the signatures in the PEM files. The agent migrates a release's files when it loads them, because the sealing keys
  may never be written again. The JSON checksum ignores whitespace, and a file without its line is accepted, so an edit remains possible.
- **Rejected.** A separate file of checksums needs no new format versions. It cannot be replaced atomically with its file, and is wrong after
  an earlier release has written that.
- **Cost.** Nine formats have a new version, which 178d49d refuses, as it does the store. An agent refuses such damage like any other.
  A `profile.json` of version 1 has no checksum, so that either release opens a node's or an administrator's home. Damage from before the
  migration is not found. `owner-token` is not checked, because a restore replaces it.
- **Test.** `TestBackupNamesDamageThatStillDecodes`, `TestBackupNamesAFlippedBitAndRestoreRepairsIt`, `TestFlippedBitNeverChangesAValue`.
