# Nodes that the survivor did not know formed a second cluster (review-replica/06)

An independent tester (a model) found it. 178d49d has it too.

- **Symptom.** Three nodes joined while the later survivor was down. After the recovery they returned, and both sides acknowledged writes for good.
- **Cause.** A node sent only to the members that it knew. The plan named only those too.
- **Fix.** The survivor answers on the connection of the ping (transport/reply.go), and the unknown node exits as removed. The plan lists
  the other nodes of the administrator's profile as missing and retired.
- **Tests.** `TestSurvivorAnnouncesARecoveryWithoutAnOutboundConnection`, `TestPlanRetiresNodesThatJoinedWhileTheSurvivorWasDown`.
- **Cost.** Such a node must be added again.
