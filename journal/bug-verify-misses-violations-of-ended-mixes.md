# `verify` missed two violations in a mix that ended

clients3/02, found by an independent tester (a model), by editing real histories. `verify` exited with 0 when a live mix was reported as
unknown and ended later, and when a final status other than the earliest had a member dropped and without its row.

**Cause.** A final status at any time disabled the check of unknown mixes. Final statuses were compared by state and version only.

**Fix.** A final status exempts only the reports that do not provably precede it. Final statuses must also agree on the active members
and their row counts, which no command changes after the end.

**Remaining limit.** A mix that is forgotten after a recorded final status is still not reported, even within the receipt retention.

**Tests.** `TestLossesThatOnlyOtherEvidenceShowsAreReported` and `TestFinalStatusesThatDisagreeOnAMemberAreAFork`.
`TestCorrectHistoriesWithDeparturesPass` has a final status that arrives after the expiry.
