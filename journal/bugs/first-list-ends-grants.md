# A first list ended the grants of waiting mixes that it allowed

**Found by** a developer (a model), as a lead, and reproduced on real processes.

**How it showed.** A partner without offline use had granted its deposit to three mixes that waited for a third studio. With its agent off, it went from `all` to a list of both studios. The mixes
then waited for that agent again. With a deposit that was uploaded for its one mix, they would have finished.

**Cause.** The deposit was marked as narrowed, like one with a group key, and a mix selects no narrowed deposit.

**Fix.** A granted deposit has its own key, so a first list deletes only the keys of the studios that it lacks, as a shorter list does. The checker of histories has the same rule.

**Tests.** `TestFirstListEndsAGrantOnlyForUnlistedStudios`. `TestRestrictionEndsTheGrantsOfWaitingMixes` expected the old result, and now combines the list with a deleted pair.
`TestGrantOutlastsItsLifetimeWithoutSweepsAndThenExpires` covers the lifetime of 2 hours, which was correct.
`TestFirstListSparesOnlyAGrantedDepositOfAListedCohort` tests the checker: it fails with the earlier rule, and with one that also spares a standing deposit.
On real processes, 1,200 blocked mixes, which exceed the 1,024 early deposits, all got a grant, kept it through a first list, and completed while that partner was off.
