# A removal during a rolling upgrade left the heads in the scheduled backups

**IDs:** review-operator/06. **Found by** an independent tester (a model).

**How it showed.** A backup that an upgraded node had written at feature level 1 was never rewritten after a removal at that level.

**Cause.** The eraser ran when the count of erasures changed, which level 1 does not keep.

**Fix.** It also runs when the removal times in the roster change.

**Test.** `TestEachErasureOrRemovalIsHandledOnceAlsoAcrossARestart`.

**Cost.** Each node reads its backups once after every removal, also if all heads are sealed.
