# What a restore cannot know

**IDs:** K3, K9, K10. They were recorded by the project itself, and remain open in their narrowest form.

**K3.** A majority of old nodes that neither the restoring home nor a new node can reach, and their agents, receive exactly the messages
that they would receive without a restore. Any rule that stops them also stops a healthy cluster. A lease from the authority's key would
bound the time, but would stop every cluster whose key is in offline storage, as docs/operations.md demands. The case is narrower now: the
addresses come from all records (restore-misses-old-nodes.md). `TestReplacedClusterThatNoNewNodeReachesAcknowledgesNothing` shows the rest.

**K9.** A restore keeps every change that any record at hand holds (restore-forgets-records.md), and rosters are no longer overwritten by
a later cluster. A change that no backup, roster or home holds is not among its inputs, so it can only warn. An offline backup includes the
uncommitted entries on purpose: a stopped node cannot tell them from acknowledged ones, and their callers were told that the outcome is unknown.
A restore of an earlier release did not record which rosters it applied. A revocation that it missed then leaves the same two rosters as a
revocation followed by a readmission (`TestMergeKeepsAMissedRevocationOfAnUnrecordedKey`). Revoking in both cases locked out
readmitted studios (restore-after-earlier-release-restore.md).

**K10.** Mix numbers continue above those of every record, and the count of restores is the highest in any list or roster. Two restores
with the same inputs differ only in time and randomness. Numbers from either would have 13 digits again, which
revocation-and-restore.md rejected, so the margin by time remains. That margin stopped at 25,000, which 40 studios reach with a
roster of 6.25 hours: two restores of an older one began at the same number, however far apart. It now continues into later ranges
(`TestLaterRestoreOfAnOldRosterSkipsMoreMixNumbers`), at the cost of longer numbers after such a restore. What remains needs a lost cluster that
created more than one mix per studio and minute. `TestRestoreWithoutAnyRecordOfLaterChangesKeepsThem` shows K9 and K10.
