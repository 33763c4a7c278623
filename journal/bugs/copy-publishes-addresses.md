# A copy of an out-of-sync standby published its addresses (R31)

Found by an independent tester (a model).

**How it showed.** Commands and workers learned the copy's addresses instead of the standby's.

**Cause.** Only a synchronized standby was told from its copies.

**Fix.** A copy publishes none until it has been synchronized. A restarted worker still knows only its token and the broadcast, because it stores nothing.

**Cost.** None.

**Test.** `TestCopyOfAnOutOfSyncStandbyPublishesNoAddress`.
