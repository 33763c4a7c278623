# A waiver that a survivor had only accepted left no evidence

review7-core/02, found by an independent tester (a model).

**How it showed.** A survivor accepted another home's plan and crashed before its start. The others, two of them suspended, acknowledged
a write and were lost. The next recovery lost the write without a warning.

**Cause.** An acceptance was not durable, and `mayFollowWaiver` ignored it.

**Fix.** A node syncs the empty file `accepted-waiver` before it confirms a plan without a Replacement, and reports it in its summary.
A plan starts only after every confirmation, so each of its survivors has the file. The evidence only adds warnings, and only if a majority
of the voters is lost, so load6/04 is unaffected. Raising the term at the acceptance was rejected: an acceptance must lapse without effect on Raft.

**Cost.** After a plan that never started, the loss of a majority that includes suspended nodes causes a false warning.

The acceptance of a Replacement had [the same fault](accepted-replacement-leaves-no-evidence.md).

**Tests.** `TestAcceptanceOfAWaiverSurvivesACrash`, `TestAcceptedWaiverOfAnotherHomeCountsLostSuspendedVoters`.
Both fail without the fix. The scripts of this find and of load6/04 pass.
