# `cluster recover` succeeded before the suspended survivors were active

review7-core/03, found by an independent tester (a model). A regression of [the narrower waiver](waiver-hides-lost-majority.md).

**How it showed.** Four nodes of five survived, two of them suspended. The leader crashed right after the command, and the others elected none.

**Cause.** The command returned once one survivor served. The followers' waivers count nobody without its renewals.

**Fix.** It renews the waiver until at least two survivors serve, and all that serve have applied a membership in which every survivor is active.
The safety argument assumes nothing about the end of a waiver.

**Cost.** The command takes longer. It fails 30 s after the cluster serves if a survivor stays inactive, or if no second one serves.

**Tests.** `TestRecoveryReturnsOnlyOnceSuspendedSurvivorsAreActive`, `TestResumptionMustBeAppliedForEverySurvivor`.
The first also passes without the fix (12 of 12 runs; it has no link delay), and the second covers only the condition.
`TestRecoveryRenewsItsWaiverUntilTheResumptionIsApplied` uses fake nodes, and fails without the fix. With the fix, the tester's script passes in 4 of 4 runs.
