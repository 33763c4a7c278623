# A restore picked one record and forgot the others

**IDs:** operator/02, operator/03, operator/12, operator/13, operator/17. **Found by** an independent tester (a model).

**How it showed.** A second restore revived a revoked studio, and printed a time after the revocation. A second copy of the home revived
a revoked administrator. Audit numbers were reused, `certificate list` lost its names, the heads of a studio that had left and joined again
returned, and the roster of a trial revoked every studio.

**Cause.** The restore used the one roster that ranked highest, and never read the backup. A roster named neither its authority nor
past removals.

**Fix.** The command reads the backup's own roster, and merges it with all rosters of its authority (admin/roster_merge.go). The first
log entry carries the result, and the union of all revocation lists.

- Within one cluster, the newest roster wins. Between clusters, every restriction wins.
- That rule alone would revoke a studio again at each restore after it had rejoined. So a restored cluster records which rosters it has
  applied, and a key that joined after the other cluster's last record stays.
- Removal and join times come from the audit events, so they also cover what earlier releases did, and need no feature level.
- Audit numbers continue above the highest count. The missing ones read as `lost`, so the trail has no gap.
- A trial writes no scheduled files. Homes and backup directories keep the last roster of each cluster.
- `certificate issue` first exchanges lists with the nodes, because an old copy of the home issued certificates that were already revoked.

**Tests.** internal/admin/restore_records_test.go.

**Cost.** Roster version 2 and profile version 2. A restore reads the backup once more. If an earlier restore missed a roster, a consent
that was widened since is narrowed again.

**The script of operator/17** now fails with and without its trigger, because it expects `offline` within seconds of a join. Since f342c45 a join
opens a session, so the studio is online for 10 s. A copy that waits 20 s before it lists the studios passes, and still fails on 178d49d.
