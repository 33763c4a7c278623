# A standby's write sequence made every node rebuild its roster

Found by an independent tester (a model), who counted a standby's updates and then read what they cause.

**How it showed.** An idle standby sent 6 updates of the lease in 60 s, and one that received writes sent 5 in 20 s. That gives 4 to 10 log entries per second for 40 standbys, and 50 to 125 for 500.
An idle cluster has about 20 to 25. Those sizes were not run.

**Cause.** Each update counted as a possible change of a key. So a node rebuilt its whole roster at the next poll, without the delay for large rosters, and the leader checked the witnesses again.

**Fix.** An update without an action counts as a periodic command. The log entries remain.

**Test.** `TestWriteSequenceCausesNoReadOfTheRoster`.
