# The stop marker hid the restore of a backup from before the upgrade

Found by an independent tester (a model), in [an unreleased change](changed-attributes-make-a-copy.md).

- **How it showed.** After a clean stop, `cp -a` restored the agent's home from a copy that 2f407166 had written. That home acted alone, and refused a confirmed account's token until the standby had returned and merged.
- **Cause.** Such a copy has neither a stamp nor a stop marker. Both stayed, and the marker overrode the overwritten `directory-id`.
- **Fix.** The marker also depends on that file's modification time, and is invalid if the lease file is older than at the stop.
- **Open.** A tool that skips `directory-id` is missed if it also leaves the stamp, or rewrites it without its times: `rsync -a` from such a copy, or `rsync -r`. The write sequence covers only a standby.
  An invalid marker is no proof of a restore, because a crash at a start or a stop leaves one too (restored-holder).
- **Tests.** `TestStopMarkerDoesNotHideTheRestoreOfABackupWithoutAStamp`, `TestKnownBugRestoreWithoutTimesKeepsTheDirectoryID`.
