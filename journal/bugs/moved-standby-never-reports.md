# No home acted after a restore that closely followed the move of a standby

Found by an independent tester (a model).

**How it showed.** A standby was moved with `cp -a`, and the cluster was restored within 4 s of its resynchronization. Both homes ran, and neither acted.

**Cause.** A copy reports only once it has read that it is synchronized, and the restore had lost that update.

**Fix.** The holder's report names its last synchronized standby, and a copy that a waiting lease lists may report. Letting any follower report was rejected,
because a copy that follows an outdated holder would hide its original's takeover.

**Cost.** The coordinator stores that directory only from feature level 5.

**Tests.** `TestMovedStandbyReportsAlthoughItHasNotReadThatItIsSynchronized`, `TestReportNamesTheSynchronizedCopyFromLevel5`.
