# A damaged record of an unstarted plan rolls back four of five nodes

review11-core/03, found by an independent tester (a model). Open. It is the cost of [opening with a damaged record](damaged-acceptance-discards-survivor.md).

**How it showed.** A plan of two of five nodes failed with `no node was changed`, and the survivor's `accepted-replacement-TERM.json` was
truncated. Four nodes then recovered, including that plan's Source. The command warned falsely and rolled back, which fails unfinished mixes.

**Cause.** A damaged record has only its term. Without the name and Raft ID of Source, `listRisks` must assume that a lost node started the plan.

**Attempt.** The tester stored a second copy of the record in `accepted-term-TERM`, and the script then passed. Damage to both files still
warned. It was not adopted, because it changes a stored file and there was no time for a review.

**Test.** `TestDamagedRecordOfAPlanWhoseSourceSurvivesIsNoRisk` is expected to fail.
