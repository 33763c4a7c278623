# A restore of the cluster lost the deliveries of an offline owner (R10, lost-delivery)

Found by an independent tester (a model).

**How it showed.** Owners listed 828 of 889 deliveries after a restore.

**Cause.** Only the coordinator and the requester know of a mix that has used a deposit while its owner was off.

**Fix.** Once per restore or lossy recovery, each agent compares its own mixes with the coordinator's list, and sends those whose deliveries are missing (`ReportLostMixes`). The coordinator stores
them per owner. An owner reads them at each connection and every 30 s (`ListLostMixes`), and shows them [as the requester's statements](false-report-of-lost-mix.md).

Putting them back into the coordinator's own list was rejected by reasoning: the owners' cursors have passed those numbers, and the audit and the usage would hold records for which only a
studio vouches. For the same reason a report cannot use the number of a live or another studio's mix, or a future one.

**Cost.** Feature level 5. Each requester reads its whole list once per restore. In a restored cluster, each agent makes
one small read per 30 s.

**Limit.** A requester that never connects again, has lost its records or runs 2f407166 reports nothing.

**Tests.** `TestOfflineOwnerLearnsOfADeliveryThatARestoreHasLost`, which was the expected failure, and `TestLostMixReachesOnlyTheOwnersOfItsDeposits`.
