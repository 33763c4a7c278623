# A standby with a full disk took the lease and stopped the studio (standby/11)

Found by an independent tester (a model).

**How it showed.** The standby became the holder and never started an agent. The complete home was out of sync, and the standby blamed the coordinator.

**Cause.** The takeover was sent before any write, and it marks the other home as out of sync at once.

**Fix.** A takeover and a promotion first write 1 MiB. A process that ends as the holder without having begun an agent marks the previous holder as synchronized,
and releases the lease. A write error is reported as one.

**Cost.** One more file is written and synchronized in each takeover.

**Later.** This missed a successor that is killed, or fails after its start. [The takeover itself now leaves the previous holder in sync](failed-successor.md).

**Tests.** `TestStandbyThatCannotActLeavesTheAgentComplete`.
