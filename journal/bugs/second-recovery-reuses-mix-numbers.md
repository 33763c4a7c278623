# A second recovery from an older survivor reused the first one's mix numbers

review-fifth/01, found by an independent tester (a model).

**Symptom.** Both recoveries began at 5010001. `mix create` failed, and agents that held the earlier mix of that number exited
once.

**Cause.** The range followed from the survivor's own last number, which is the same in both. The home knew of the first recovery,
but the state machine did not.

**Fix.** The entry that replaces the members also carries a tick, which has the highest mix number of the home's rosters, and the
count of the home's recoveries that the survivor predates. Each of those skips one more range, because an interrupted command stores
no roster. Earlier releases see no command in that entry, so the tick is ignored below feature level 3.

**Rejected.** The epoch of a term follows from the time, so it cannot select a small ascending range. A separate command after the
recovery would be missing after an interruption.

**Tests.** `TestSecondRecoveryFromAnOlderSurvivorRepeatsNoNumber`, `TestRecoveryContinuesAboveTheNumbersOfTheLostHistory`,
`TestTickOfARecoveryIsIgnoredBelowLevel3`.

**Cost.** A second recovery from an older survivor skips 15,000,000 numbers. A recovery from another home counts
[if a survivor has accepted it](accepted-rollback-repeats-mix-numbers.md). The administrator asserts that there was no other.
