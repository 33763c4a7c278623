# `cluster recover` waited 10 minutes for a survivor that could not reach the leader

review11-core/01, found by an independent tester (a model). A regression of [the wait for every survivor](recovery-succeeds-with-unaware-survivor.md).

**How it showed.** Three survivors recovered with a Replacement while the link between one of them and the leader was down. The cluster
served. The command printed nothing for 600 s, and then said falsely that this survivor could serve the old history.

**Cause.** A survivor that knew the new membership was exempt from the 30 s timeout, because it might be copying a snapshot. This one had
learned the membership from the third survivor, and could apply nothing.

**Fix.** After 30 s, the command succeeds if every pending survivor has learned the new membership, which it announces to the retired nodes.
The tester proposed this, and restarted such a survivor alone beside four retired nodes: all discarded their data, and none served.

**Cost.** The command can succeed while a survivor is still catching up, or cannot. `cluster status` shows that.

**Test.** `TestRecoverySucceedsIfASurvivorLearnsOfTheReplacementAndCannotApplyIt`.
