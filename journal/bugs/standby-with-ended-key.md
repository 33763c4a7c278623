# A standby whose key had ended advised deleting itself, and served nothing (standby/05, standby/06)

Found by an independent tester (a model).

**How it showed.** After a revocation, the studio's only home logged "delete it", and commands timed out. After `studio leave`, neither it nor a restored backup could be promoted.

**Cause.** Every refused key was taken for `standby remove`, and only a running agent noticed the studio's departure.

**Fix.** The log and each command say to keep the home, and how to join with it. Any home with the holder's key ends its lease once the studio has left. In
any other, `standby promote` starts an agent that serves its own machine without the coordinator. That stays a command, because a removed standby
that did so by itself would confirm its designers' writes beside the real agent.

**Cost.** None.

**Tests.** `TestStandbyWithARefusedKeyAdvisesAJoin`, `TestBothHomesServeAfterTheStudioHasLeft`.
