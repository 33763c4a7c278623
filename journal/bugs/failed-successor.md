# The previous agent waited although its failed successor had confirmed nothing (failed-successor)

Found by an independent tester (a model), and left open by [the fix of a full disk](unwritable-standby-takes-lease.md).

**How it showed.** A standby took the lease and was killed during its start. The previous agent returned with every confirmed write, and needed `promote`.

**Cause.** A takeover marked the previous holder as out of sync at once. Two earlier analyses looked for a way to return the lease afterwards, which a killed process cannot do.

**Fix.** A takeover leaves the previous holder as the synchronized standby. The existing rule then applies to the successor: it records "out of sync" before it confirms anything alone. It does so without the usual
wait of 4 s. Until a process acquires the lease, the previous holder waits 12 s, so that it does not interrupt a start. Taking the lease back marks the other home at once, so two slow homes do not alternate.

The seeded test of copies and rollbacks then waited in 2 of 900 seeds: each home took itself for the holder, and waited for the report of the other, its candidate. So a successor that has seen two
directories of the other home still marks it at once.

**Cost.** Feature level 5. The first confirmation after a takeover needs one more log entry and one more read. A previous holder of 2f407166 does not wait the 12 s, which is safe.

**Limit.** A successor that runs confirms its event `takeover` and its first calls within about a second. From then on it may hold the only copy of a confirmed write, so the wait is right.

**Tests.** `TestAgentActsAfterItsSuccessorHasFailedWithoutAWrite`, which was the expected failure, and `TestTakeoverLeavesThePreviousHolderSynchronizedOnceFromLevel5`.
