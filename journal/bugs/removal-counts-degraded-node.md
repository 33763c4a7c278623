# `cluster remove` counted a degraded, lagging node as healthy

ID: replica/10. Found by an independent tester (a model).

With one follower far behind, removing the other stopped all commits, because a removed node stops counting when its removal is
appended. The check asked only whether a voter pings and has a leader.

A voter now counts only if it is not degraded and has reached the commit index of the last whole second. The requesting node judges
by pings, and the leader by its match indexes. A degraded node can still be removed from two voters.

Test: `TestRemovalCountsNoDegradedOrLaggingVoter`. Cost: the refusal takes 11.5 s, so that a short degradation does not cause one.
