# A repeated `cluster recover` succeeded while a survivor was unaware of the Replacement

review11-core/02, found by an independent tester (a model). Fixed for a survivor that answers.

**How it showed.** Three of seven nodes recovered, one of them partitioned from the other two. The command
[failed, and said to start no missing node](recovery-succeeds-with-unaware-survivor.md). Its repetition printed that the cluster needs no
recovery, and exited 0. The retired nodes then started beside the unaware survivor, and served a value from before an acknowledged write.

**Cause.** A successful read ended the command, without a comparison of the answering nodes' memberships.

**Fix.** The command repeats the error if an answering node has a stored acceptance of a Replacement, its membership predates that plan,
the latest membership does not, and that one contains its Raft ID. A retired or empty node has no such ID. The evidence is on the
nodes, so it applies to every administrator's home.

**Cost.** The error is conservative for a partitioned node that has accepted a plan which never started, and has missed a later recovery
by a majority. It ends when that node reaches a peer.

**Open.** The repetition still exits 0 if the unaware survivor does not answer. No status distinguishes it from a survivor that stopped
after it had learned the membership.

**Tests.** `TestRepeatedRecoveryFailsOnlyWhileARetainedSurvivorIsUnaware`. `TestRepeatedRecoveryFailsWhileAnUnawareSurvivorIsDown` is expected to fail.
