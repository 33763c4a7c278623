# `cluster recover` succeeded while a survivor was unaware of the Replacement

review10-core/06, found by an independent tester (a model).

**How it showed.** Three of seven nodes recovered, one of them cut off from the other two, and the command succeeded. The two acknowledged a
write and stopped. The retired nodes started beside the third, as the command allowed. They served the old state, and later lost a write.

**Cause.** The command succeeded once any survivor served. The third one's acceptance had lapsed, so it reported to the retired nodes.

**Fix.** The command waits until every retained survivor has applied an entry of the new epoch. Otherwise it fails, names those survivors, and
says to start no missing node until they are healthy. The error of an interrupted start said "until the cluster serves", which had the same fault.

**Rejected.** An acceptance that does not lapse. A failed command would then block a cluster whose nodes have all returned except Source.

**Cost.** The command waits for the slowest survivor, and fails after 30 s if one is cut off or down, although the cluster serves.
Retired nodes that are started despite that error can still fork the cluster, as in replica/03.

**Test.** `TestRecoverySucceedsOnlyOnceEverySurvivorHasAppliedTheReplacement`.
