# A restore missed the old nodes

**IDs:** operator/04, membership/04. **Found by** an independent tester (a model).

**How it showed.** After a repeated restore, or one from a home that had missed a move or a replacement, the old cluster kept serving.

**Cause.** Only the home's present nodes were checked and contacted, and each restore overwrote them.

**Fix.** The restore takes the addresses from the home, its restores of the last 30 days, the backup, every roster, and any node that
answers. Backups and rosters hold the addresses after `cluster move`. The home is updated before the new homes appear, so an
interrupted restore is also remembered. Nodes that are added later inherit the addresses.

**Test.** `TestRestoreFindsTheNodesThatTheHomeHasMissedOrReplaced`. **Cost.** None measured.
