# `studio uses` forgot reuses in a restore of the cluster

Found by an independent tester (a model).

**How it showed.** An owner had been shown "a generator of this mix reused in mix 8". After a restore from an earlier backup, and while the agent was disconnected, that was missing.

**Cause.** Each call read the reuses from the coordinator, and stored nothing.

**Fix.** The agent stores the reuses that it has read. Within one cluster a later report replaces them, because a rejected generator is no reuse. Those that a later cluster lacks are kept.

**Second fix (lost-reuse).** A reuse that the owner had not listed was still lost. On real processes, a member of only the origin listed nothing of it, and a member of both mixes only the later delivery.
The requester's [report of lost mixes](restore-loses-delivery.md) now repeats each origin with the successful mixes that have reused it and that the coordinator lacks. The coordinator stores one entry
per reuse and member of the origin, and `studio uses` shows those that its list lacks as the requester's statements. A deleted mix keeps the numbers of its origins for this.

One entry per origin with a list of reuses was rejected by reasoning: a second restore would have to replace it, and each replacement makes the owner read all entries again, without a bound.

**Third fix.** A reviewer (a model) sent full reports, 1,024 reuses of mixes with 5 partners, from 30 callers of one studio. Each took about 15 ms of Apply and counted only with its few kilobytes,
so the node was saturated, and the median `studio share` of another studio took 0.80 and 0.91 s instead of 0.05 s. Each reuse now counts as 200 bytes toward the studio's rate of commands,
which allows 5,000 per second. The medians were then 0.06 and 0.07 s, and the node used 2.8 and 2.6 s of CPU in 15 s instead of 14.

**Cost.** Fields in the messages of feature level 5, one in a mix's record, and the table `reported-reuses`. Reuses count toward a requester's 2,048 entries, after its deliveries.

**Limit.** As for deliveries, a requester that never connects again, has lost its records or runs 2f407166 reports nothing. Neither does it for a mix that it has deleted under 2f407166.

**Tests.** `TestOwnerKeepsTheReusesThatItHasListed`, `TestOwnerLearnsOfReusesThatARestoreHasLost`, which replaces the expected failure, `TestLostReusesArePagedAndNeedLostNumbers` and `TestReportsOfLostReusesArePacedByTheirCount`.
