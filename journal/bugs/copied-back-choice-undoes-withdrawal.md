# An old home with a pending choice undid a withdrawal

review2-backup/03, found by an independent tester (a model).

- **How it showed.** A home was copied while `studio share all` waited for the coordinator. After a confirmed withdrawal the files were copied back, or a disk image was started, and the studio shared with all again.
- **Cause.** Only local evidence bound the choices to a home. A copy into `identity/` keeps its inode, and an image also keeps creation times.
- **First fix.** The choices are bound to the creation time of an empty marker file, which no file copy keeps. See [chmod-drops-pending-choice.md](chmod-drops-pending-choice.md).
- **Fix for images.** `identity/sharing-revision.json` holds the coordinator's revision that the home last read or wrote. A higher one shows a change by another home, and ends the pending choices. Before each send, the home records the request's change ID (at first, the consent's digest), so it recognizes its own change after a lost reply. At first, a lower revision ended none, and the choices of the open session, or of a process without one, always counted: see [fenced-agents-choice-undoes-withdrawal.md](fenced-agents-choice-undoes-withdrawal.md).
- **The same mistake.** A send that waited through an outage read the newest revision and overwrote it. The agent now sends at the revision that it has compared, and compares again after a conflict.
- **Rejected.** IDs of applied choices in the replicated state: they miss a choice that was never sent because its machine was lost, and need feature level 3. Removing the inode and the marker: they alone protect a withdrawal that has not reached the coordinator.
- **Cost.** Two more durable writes per change. An unconfirmed widening is dropped, with a warning, even if the other home's change was earlier or concerned another style. So is one in an upgraded or newly joined home that restarts before its first connection, unless the consent is unchanged since the first enrollment.
- **Fix for 178d49d's files.** Its empty pending file was exempt, so an image of such a home still undid a withdrawal. It now ends like any other choice. That release recorded no revision, so a widening that is unconfirmed at the upgrade is dropped, with a warning, unless the consent is unchanged since the first enrollment. An unconfirmed restriction stays.
- **Memory snapshots.** A choice of a process that has never connected counts only while its call is open.
- **Open.** An image that replaces the only record of an unsent withdrawal loses it. No fix is possible: the home and the coordinator are then, bit for bit, as if the owner had never withdrawn. Sharing nothing after every start would end all unattended operation.
- **Test.** `TestFilesThatAreCopiedBackDoNotUndoALaterWithdrawal`, `TestSnapshotWithAPendingChoiceDoesNotUndoALaterWithdrawal`, `TestPendingChoiceCountsUnlessAForeignChangeMayBeLater`, and the expected failure `TestKnownBugImageReplacesTheOnlyRecordOfAWithdrawal`.
