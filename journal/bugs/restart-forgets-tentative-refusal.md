# A restart forgot a tentative refusal (review5-agent/03)

Found by an independent tester (a model). 15ea2ab reopened a part of withdrawal-on-refused-agent.md.

**How it showed.** A copy of the home acted for the studio. The original was fenced, the coordinator became unreachable within 15 s, and the original restarted.
`studio share none` on it exited with 0, while the copy kept sharing.

**Cause.** `HandleDisconnect` stored a fence only together with the problem, which a tentative process does not raise. Since 15ea2ab, every process begins as tentative.

**Fix.** Every fence is stored. The problem is still raised only after the tentative period.

**Cost.** Two more fsyncs when an agent is refused after a reboot. If that agent restarts in an outage before it has connected, the owner's decisions are saved and
enforced, but their commands fail until it connects, as they did before the restart. It cannot tell its dead predecessor from a copy.

**Tests.** `TestTentativeRefusalIsStoredWithoutAProblem`. `TestDisconnectReportsAFenceOnlyOnceLastHeardMsHasAdvanced` covers the call that 15ea2ab left untested.
