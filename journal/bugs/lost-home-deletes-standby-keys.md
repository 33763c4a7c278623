# A vanished home deleted the standby's keys

- **Found by** an independent tester (a model).
- **Symptom.** Three seconds after the agent's home was unmounted, the standby had deleted its sealing keys, owner token and trainings.
- **Cause.** The replication sent each absent file as a deletion, and the agent ran on without its home.
- **Fix.** Only a tombstone deletes a file that is no cache. A process in either role stops once its key or store has vanished. See [merging two
  homes](../merging-homes.md).
- **Cost.** Two `stat` calls per second and per replication request.
- **Tests.** `TestVanishedHomeDeletesNothingOfTheStandby`, `TestFollowerIgnoresAnUnrecordedDeletion`, `TestAgentStopsWithoutItsHome`.
