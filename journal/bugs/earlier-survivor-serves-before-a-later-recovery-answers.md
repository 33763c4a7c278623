# The survivor of an earlier recovery served before a later one could answer

Found by the developers, with seed 7366 of 10,000 of `TestRecoveriesLoseOnlyWhatTheyAnnounce`. a524e2e has it too.

- **How it showed.** One node recovered alone and was lost, and another then recovered alone. The first returned beside two retired nodes,
  served after 40 ms, and the write that it acknowledged was lost. The documented wait for a survivor's answer is 2.5 s.
- **Cause.** The wait covered only peers with a Raft ID, which the nodes that it had retired lack. Their reports also counted as the two peers that end the shorter wait.
- **Fix.** If the membership is from a recovery before this run, a silent peer without a Raft ID is waited for like a suspended one.
- **Failed attempt.** Waiting for every such peer also delayed the survivor of a running recovery, which an existing test caught.
- **Cost.** After any recovery, a node that restarts beside a silent retired or unjoined member serves up to 0.6 s later, or 2.5 s if that port does not refuse.
- **Limit.** A later answer is replica/03.
- **Test.** `TestSurvivorOfAnEarlierRecoveryWaitsForTheNodesThatItRetired` fails without the fix. The seed passes, with its test unchanged.
