# A waiver of 178d49d left no evidence

release-waiver, a remainder of review6-core/01, which was found by an independent tester (a model).

**How it showed.** On 3 processes of 178d49d, a recovery let one node write with a suspended one. Both were lost. The third was upgraded to
a524e2e, whose recovery lost the write without a warning.

**Cause.** That waiver raises no term and writes no record, and the plan left suspended voters out unless it had evidence of a waiver.

**Fix.** They are left out only with evidence against one: a survivor has applied feature level 3. A waiver ends with its process, and the level
rises only once every member runs a later release. Every entry that Source lacks follows that entry. Always counting them was rejected,
because it would end the lossless recovery by one node of three during a suspension for all clusters.

**The same kind.** A recovery of 178d49d without a majority shrank the quorum in memory, and may have left only its term on a survivor. It kept
at most half of the members, so a quorum without a surviving voter needs two lost nodes of at least six. Below level 3, the plan now warns in that
case, and if the survivor is no voter. This was a lead from the code, and was not reproduced on processes.

**Cost.** Until an upgrade has raised the level, these warnings can be false. Such a recovery fails the unfinished mixes and raises the level.
The optional field `IsBelowLevel3` in a node's summary is not stored.

**Tests.** `TestLostMajorityIncludesSuspendedVotersBelowLevel3` replaces the expected failure. It and
`TestTermOfAReleaseRecoveryRevealsASmallerQuorum` fail without the fix. The subtests `suspension-level-2` and `suspension-level-3` of the rolling
upgrade check both outcomes on processes. The run above now warns.
