# `studio uses` forgot reuses in a restore of the cluster

Found by an independent tester (a model).

**How it showed.** An owner had been shown "a generator of this mix reused in mix 8". After a restore from an earlier backup, and while the agent was disconnected, that was missing.

**Cause.** Each call read the reuses from the coordinator, and stored nothing.

**Fix.** The agent stores the reuses that it has read. Within one cluster a later report replaces them, because a rejected generator is no reuse. Those that a later cluster lacks are kept.

**Open.** A reuse that the owner had not listed before the restore is still lost (lost-reuse). The requester's [report of lost mixes](restore-loses-delivery.md) would have to name each origin, and reach
its other members. That was not attempted. The holder stays listed through the origin mix.

**Tests.** `TestOwnerKeepsTheReusesThatItHasListed`. `TestKnownBugRestoreLosesAReuseThatTheOwnerHasNotListed` is an expected failure.
