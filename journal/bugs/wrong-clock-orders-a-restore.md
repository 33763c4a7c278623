# A wrong clock makes a restore keep the older of two changes (restore-clock, open)

Found by an independent tester (a model).

**Cause.** A record's version is the writer's clock, but above that key's previous version. Two homes that lack each other's change have only their clocks.

**Two offline homes have no fix.** In one history, home A writes at 9:00 with a clock that shows 11:00, and home B at 10:00. In another, A writes at 11:00 with a correct clock. Neither has a connection, so both
histories leave the same bytes in both homes, and a restore gives the same result. It is wrong in one of them. Refusing changes while offline would break the promise that a studio works without the cluster.

**Two connected homes could be ordered, and are not.** These designs were examined in the code:

| Option | Problem |
|---|---|
| The session carries the cluster's time, and the store adds the offset | An agent writes before it connects, and after a takeover the store's clock must stay above all stored versions, because the merge compares them across keys. A fast clock would stay fast in every home that has had a takeover. |
| Store the offset for the next start | It is wrong once the owner has corrected the clock. A cluster with a wrong clock would misorder homes whose own clocks are right. |
| Order by the length of the commit point's log | An offline home's later change would lose against a connected home's earlier one, with correct clocks. |
| Commit each change at the coordinator | It is exact for connected homes. It needs a new record format, a round trip for each change, and a rule beside uncommitted changes, which are again ordered by clocks. |

**Attempt.** A prototype added an exact offset to the store's clock, as the first option would after the connection. One home's clock was an hour fast. The merge kept the later change only if
that store had written nothing before it got the offset. After one earlier write to another key, it kept the older change, also in a later process that had called `AdvanceClock`, as every agent does once
the studio has had a takeover. The store's clock never falls, because the merge and the revocations of names compare versions across keys. The prototype was removed.

Lowering the versions that lie in the future at a restore was rejected by reasoning. It would pass the test below, but not a restore an hour later, and a restoring machine with a slow clock would misorder correct homes.

**Test.** `TestKnownBugRestorePrefersTheChangeOfAFastClock` is an expected failure.
