# A repeated request removed the own styles of a mix of 178d49d

review-agent/07 and review-agent/08, found by an independent tester (a model).

**Symptom.** An upgraded agent without its `state/` repeated a request of 178d49d. It was refused, and the mix was trained with
one own style. Separately, a blend that the agent could not decrypt was shown without a remark.

**Cause.** The repetition's entry hid the one of format 1, and the coordinator took the sealed styles for a difference. This was a
regression of restore-changes-blend.md.

**Fix.** Only an empty entry hides an earlier one. The coordinator ignores the field if the first request lacks it, and the agent
compares the recorded styles itself. The status names a lost blend.

**Test.** `TestRepetitionOfAnEarlierReleasesRequestKeepsItsOwnStyles` and
`TestBlendThatIsNewerThanTheBackupReturnsOrIsReportedAsLost`.
