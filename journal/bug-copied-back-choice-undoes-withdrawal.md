# An old home with a pending choice undoes a withdrawal (open for snapshots)

review2-backup/03, found by an independent tester (a model).

- **How it showed.** A home was copied while `studio share all` waited for the coordinator. After a confirmed withdrawal the files were copied back, and the studio shared with all again.
- **Cause.** The choices were bound to the inode of `identity/`, which a copy into that directory keeps.
- **Fix.** They are also bound to the creation time of an empty marker file, which no copy keeps.
- **Cost.** See [bug-chmod-drops-pending-choice.md](bug-chmod-drops-pending-choice.md).
- **Open.** A disk image or a snapshot keeps inodes and their times, so nothing on that disk shows its age. The coordinator's revision also changes with a restore or a lost reply. A fix needs the coordinator to store the IDs of applied choices, which changes the replicated state, and was not built.
- **Test.** `TestFilesThatAreCopiedBackDoNotUndoALaterWithdrawal`, and the expected failure `TestKnownBugSnapshotWithAPendingChoiceUndoesALaterWithdrawal`.
