# A standby with a full disk took the lease and stopped the studio (standby/11)

Found by an independent tester (a model).

**How it showed.** The standby became the holder and never started an agent. The complete home was out of sync, and the standby blamed the coordinator.

**Cause.** The takeover was sent before any write, and it marks the other home as out of sync at once.

**Fix.** A takeover and a promotion first write 1 MiB. A process that ends as the holder without having begun an agent marks the previous holder as synchronized,
and releases the lease. A write error is reported as one.

**Cost.** One more file is written and synchronized in each takeover.

**Open.** An agent that starts and fails later leaves the other home out of sync (failed-successor). Returning the lease would need proof that the agent has
confirmed nothing, but its loops confirm the lease and call the coordinator from their start. No fix was built.
A second analysis rejected two. Returning the lease until the first confirmation would pass the test, but every real successor confirms its event `takeover` and its first calls
at once. Ignoring those writes would let the previous agent reuse event numbers that a hook has received. Neither covers a successor that is killed.

**Tests.** `TestStandbyThatCannotActLeavesTheAgentComplete`. `TestAgentActsAfterItsSuccessorHasFailedWithoutAWrite` is an expected failure.
