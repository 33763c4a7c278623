# A waiver that a survivor had only accepted left no evidence

review7-core/02, found by an independent tester (a model).

**How it showed.** A survivor accepted another home's plan and crashed before its start. The others, two of them suspended, acknowledged
a write and were lost. The next recovery lost the write without a warning.

**Cause.** An acceptance was not durable, and `mayFollowWaiver` ignored it.

**Fix.** A node syncs the empty file `accepted-waiver` before it confirms a plan without a Replacement, and reports it in its summary.
A plan starts only after every confirmation, so each of its survivors has the file. The evidence only adds warnings, and only if a majority
of the voters is lost, so load6/04 is unaffected. Raising the term at the acceptance was rejected: an acceptance must lapse without effect on Raft.

**Cost.** After a plan that never started, the loss of a majority that includes suspended nodes causes a false warning.

**Open: accepted-replacement.** The acceptance of a Replacement is still no evidence. This is a lead from the code, not reproduced on
processes. The survivor cannot know whether it started, and assuming so would roll back a healthy majority after every failed command, as in
load6/04. No fix was attempted. The printed assertion now covers the case. Expected failure: `TestKnownBugAcceptedReplacementLeavesNoEvidence`.

**Tests.** `TestAcceptanceOfAWaiverSurvivesACrash`, `TestAcceptedWaiverOfAnotherHomeCountsLostSuspendedVoters`.
Both fail without the fix. The scripts of this find and of load6/04 pass.
