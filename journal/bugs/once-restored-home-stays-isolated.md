# A home that a restore had once created never followed its agent again

Found by an independent tester (a model).

- **How it showed.** It had been the agent, and then lost `state/` or moved to another disk. It ran isolated, served a removed account and confirmed writes alone.
- **Cause.** Only the present directory could show that the home had been complete, whereas the restore's marker lasted until a join.
- **Fix.** The marker records the first lease that lists the home as complete, before that lease is stored. It is not deleted, because it also
  keeps the backup's generators.
- **Cost.** None.
- **Tests.** `TestRestoredHomeThatWasCompleteFollowsAfterAChangeOfItsDirectory`.
