# `verify` rejected correct histories

cluster/01, cluster/05, cluster/06 and cluster/08, found by an independent tester (a model).

**Symptom.** It reported a refusal after a delivering member's veto, an update that the budget had made very small, a download
after a partner had left, and a clock that was set back by 2 s.

**Cause.** It counted dropped members' deltas. An update's size is not continuous in its step. Leaving deletes heads without
changing an ended mix's status. Records of one source were sorted by wall time.

**Fix.** Only deltas of certainly active members count. A small update passes if half its steps would give too many nonzero
levels. A row may be absent after the end. A source's times are raised to its latest one.

**Test.** `TestCorrectHistoriesWithDeparturesPass`, `TestSmallUpdatePassesOnlyIfAFinerOneCannotFit` and
`TestClockThatIsSetBackDoesNotReorderASource`.

**Rejected.** Monotonic time stamps stop while a laptop sleeps, which would misorder different sources. **Cost.** A row that was
wrongly absent from a download after the end was no longer reported: see [verify-misses-row-after-end.md](verify-misses-row-after-end.md).
