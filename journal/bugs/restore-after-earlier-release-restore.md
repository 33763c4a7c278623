# A restore misjudged the clusters that earlier releases had restored

**IDs:** review-operator/01, review-operator/03, review-operator/07. **Found by** an independent tester (a model). All three were regressions of 3ec2e47.

**How it showed.** After a restore by 178d49d, an outdated roster or the same backup revoked and removed enrolled studios, and deleted
the heads that they had delivered since. After a restore by 1dd2685, the newest roster was ignored and a revoked key worked again.

**Cause.** Those restores record neither their time nor the rosters that they applied. So every roster of the replaced cluster counted
as missed, and a cluster that 1dd2685 had restored counted as the original one.

**Fix.** A roster supersedes another only if neither its change count nor its mix number is lower, and mix numbers that come from a clock
mark a cluster of 1dd2685. After an unrecorded restore, the higher sharing revision decides, because each join raises it. A record that
shows the key before its revocation overrides that, so a roster now lists each studio's earlier keys. A repeated removal spares the heads that the readmitted studio delivered to a later
cluster. Identifying a cluster by its `restore` audit event was rejected, because the version-1 rosters of that same cluster lack it.

**Tests.** `TestMergeAfterARestoreThatRecordedNoRosters`, `TestRepeatedRemovalSparesOnlyTheHeadsOfALaterCluster`.

**Cost.** One case cannot be told from a readmission: the unrecorded restore missed a revocation or removal, the studio then changed its
consent, and no record at hand shows the key before. The later cluster wins there, as in 178d49d
(`TestMergeKeepsAMissedRevocationOfAnUnrecordedKey`, expected to fail). A backup at feature level 1 spares no
heads from a repeated removal.
