# A rollback revived a removed standby, and let an outdated home act (admin/10, admin/13)

Found by an independent tester (a model).

**How it showed.** After a restore that lacked `standby remove`, the removed home became the agent and copied the later data. After one that lacked
`standby add`, the former agent acted alone and deposited a style that its successor had withdrawn.

**Cause.** A home stored whatever lease a new generation showed, although it had made the lost change itself.

**Fix.** Before it stores such a lease, the home repeats the change with `REPEAT_HOMES`. It keeps the keys that it has removed. A promotion that
ends a wait for reports raises the counter by 2^32, so that the lost history cannot win a second rollback. [The design](../lease-after-rollback.md) has the rest.

**Cost.** The action needs feature level 5. Below it, the home waits and says that the nodes need the upgrade.

**Tests.** `TestRemovedHomeStaysRemovedAfterARollback`, `TestHomeRepeatsTheLostAdditionOfItsSuccessor`,
`TestPromotionOutranksTheLostHistoryInAFurtherRollback`, `TestHomeRepeatsALostChangeOnlyWithoutAHolder`.
