# A restore of the cluster loses the deliveries of an offline owner (R10, open)

Found by an independent tester (a model).

**How it showed.** Owners listed 828 of 889 deliveries after a restore.

**Cause.** Only the coordinator and the requester know of a mix that has used a deposit while its owner was off.

**Fix.** None was attempted. Requesters would have to report their lost mixes again, which needs a new call and new state at the coordinator.

**Cost.** None.

**Test.** `TestKnownBugRestoreLosesADeliveryOfAnOfflineOwner` is an expected failure.
