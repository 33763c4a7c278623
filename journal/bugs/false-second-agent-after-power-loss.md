# A power loss could still be reported as a second agent (load5/04)

Found by an independent tester (a model). It continues false-second-agent.md. All three cases still reproduced after ab2c074.

**How it showed.** After a power loss, `cluster status` and the agent reported a second agent if the agent was restarted before it had connected, if the nodes restarted
again, or with `--offline-timeout 30s`. Another tester's review5-home/05, a restart just after a move of the home, has the first cause: it fails on 261e014 and
passes with this fix.

**Cause.** A process with a predecessor in its home was never tentative, even if that one had not connected. The tentative period was 15 s of wall time, but the dead agent goes
offline by a setting, and on the logical clock, which stops after an election.

**Fix.** Every process is tentative until it connects, and a node lets it replace the predecessors that it names. The refusal has the logical time at which the studio
was last heard. The period ends only once that has also advanced by 5 s, which a dead agent cannot cause.

**Not chosen.** Recording the first connection in `instances.json`, which needs a new version of a released file.

**Cost.** A restarted copy is reported 15 s later too. One optional field in `Refusal`. Nodes of earlier releases still record the conflict.

**Tests.** `TestTentativePeriodLastsUntilTheActingAgentIsHeard`, `TestTentativeAgentLearnsLastHeardAndReplacesItsPredecessor`.
`TestOnlyARestartInTheSameDirectoryIsASuccessor` required that a restarted process is not tentative, which was the first case, and now requires that it is.
