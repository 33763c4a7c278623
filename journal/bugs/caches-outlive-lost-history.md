# A node that resumed after a lossy recovery kept counting the lost mixes

**ID:** load4/04. **Found by** an independent tester (a model). Release 178d49d has it too.

**How it showed.** Two frozen nodes resumed after `cluster recover`, and copied the survivor's state without a restart. Through them,
`cluster status` counted 3 complete mixes, and the audit trail had 1.

**Cause.** The counter of ended mixes assumed that a newly loaded state continues the previous one. So did the caches of the shortest
receipt retention and of a model's chunks, whose effects were not reproduced on a cluster.

**Fix.** All three are valid for one `StateMachine.GetLoadCount` only.

**Tests.** `TestOverviewCountsAgainAfterAReload` and `internal/coordinator/server/reload_caches_test.go`.

**Cost.** After each snapshot that a node installs, its first overview reads the ended mixes again, as after a start.
