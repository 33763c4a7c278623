# An agent did not repeat a deletion that a restore of the cluster had lost

operator6/03, found by an independent tester (a model).

- **How it showed.** A mix was deleted after a cluster backup, which was then restored. A later new home listed the mix as `complete`.
- **Cause.** The agent never sent a deletion again once any cluster had confirmed it.
- **Fix.** When a process first meets a restored or recovered cluster, it reads each mix that the studio has deleted, and deletes it there if the
  genesis hash is the same.
- **Rejected by reasoning.** Clearing the confirmation: the number may belong to another mix, which the deletion would cancel. Storing that a cluster
  was compared: a studio backup can add deletions afterwards.
- **Cost.** On such a cluster, one `GetMix` for each deleted mix at each start of the agent, in the background.
- **Limit.** A restore by an earlier release was not reported to the agent; see `release-restore-loses-deletion.md`.
- **Test.** `TestAgentRepeatsADeletionThatARestoreOfTheClusterHasLost`.
