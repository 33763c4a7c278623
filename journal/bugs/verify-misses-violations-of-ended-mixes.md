# `verify` missed two violations in a mix that ended

clients3/02, found by an independent tester (a model), by editing real histories. `verify` exited with 0 when a live mix was reported as
unknown and ended later, and when a final status other than the earliest had a member dropped and without its row.

**Cause.** A final status at any time disabled the check of unknown mixes. Final statuses were compared by state and version only.

**Fix.** A final status exempts no report. Final statuses must also agree on the active members
and their row counts, which no command changes after the end.

**Two more, from the tester's leads.** A mix that was forgotten after a recorded final status passed, even within the receipt retention, and
so did a dropped member that a later status of the live mix showed as active. A report is now measured against the statuses that show
the mix live, whether or not it has ended, and `checkDrops` orders the drops. The history "an ended mix expires" had the mix expire at its end
under a retention of a minute, which no correct cluster does: it now waits, and its old form must be reported.
`TestDroppedMemberThatBecomesActiveAgainIsARegression` shows the second. Both were reproduced with the project's recorder, not a faulty cluster.

**Tests.** `TestLossesThatOnlyOtherEvidenceShowsAreReported` and `TestFinalStatusesThatDisagreeOnAMemberAreAFork`.
`TestCorrectHistoriesWithDeparturesPass` has a final status that arrives after the expiry.
