# Review of the tests that changed after 09d6f8be

A model that wrote none of these changes read each against its predecessor. "Planted" means that the test was seen to fail with the named bug.

## Weakened, and restored

| Test or rule | What was lost | Now | Planted |
|---|---|---|---|
| `TestDepositThatCannotBeReplacedDropsItsMember` | The agent's drop of a partner, which level 4 still needs | The old assertions run on a cluster that `Config.SupportedLevel` holds at level 4 | The wrong reason for the drop |
| The checker's rule beyond 16 replacements | One omitted replacement excused any number of deposits | Each unnamed digest takes one omitted replacement. Which deposit that was, no status says. | The earlier rule |
| `TestPagesSetAndFollowTerms` | It takes the label from the agent, so it passes if every mix of deposits is marked poor | `TestMixOfDepositsNeedsNoPartnerOnline` requires no mark, and other pages' tests require `Ready`. [Two later tests](#three-doubts) take both verdicts to the page. | Every partner is marked poor |

## As strict as before

| Test | Reason | Planted |
|---|---|---|
| `TestOutdatedHomeOfThePreviousReleaseKeepsALaterStandby` | Only the backup's contents changed | A copy, and an original, take the later standby for a removed one |
| The promotions that wait for an expired lease | They no longer need its release. `TestStandbyTakesOverAndTheAgentReturns` does. | No release |
| `TestStyleThatNoPhotoPredictsIsPoor` | The shorter training still shows the bug | Only warped photos are judged |
| `assertRenewalIsAdvised` | It selects a result by its duration, never by its content, and fails if every request times out | |
| The browser tests' timers | No test relied on the 45 s timeout, and a request that hangs still fails its step. A toast still disappears, and can still be cancelled. | |
| `requireMarks` in `correction` | With these thresholds the required region is no smaller and the allowed one no larger | |
| `requireDeltasOfOneMix` | An entry of another mix fails it, also a preview | |
| `waitForRosterOrWarning` | It skips only a status without a serving node, and fails if that lasts | |
| `TestLossOfTheDownloadConnectionKeepsTheSession`, `TestUnsubscribedClientLeavesASilentNode`, `TestDownloadsDoNotBlockEventsWhileTheUplinkIsCongested` | The same assertions and sizes, on the simulated clock | |
| The replica check of `coordinator/state` | The same comparison after each command, on other goroutines | |
| `TestOnlyTheRemovingDirectoryRotatesKeys` | It has the old cases, and a crash or backup at each write | |
| The tests of `internal/model` | No quality limit was widened. The layout planes and stored blends are compared as the bytes that are used. | |
| The memory of an AVIF photo | 513 MiB in place of 800 is the reported peak after a fix. It was not measured again. | |

`K4`, `fine-stripes` and `files/08` were fixed in part. Each has a passing test of that part and an expected failure for the rest.

## The search for tests that fail now and then

No test failed, at a load of 40 to 125 on 32 cores. The slow packages ran too seldom to exclude a failure in one run of ten.

| Tests | Runs |
|---|---|
| 71 packages without full trainings | 30 each for 38 of them, and 1 to 28 for the others, on 2 and 8 threads |
| Each test alone, in 37 packages that use the simulated clock | 39,870 in all, 1 to 101 for each test |
| The added and changed ones outside `internal/model`, with the race detector | Mostly 20. Those of `studio` 14, of `coordinator/server` 10. |
| The added and changed ones of `studio`, stopped for up to 1.9 s every 2 to 8 s | 12 each |
| `studio`, `studio/web`, `studio/terms`, `cli` and the slow packages of `lab` | 1 to 3 |
| `internal/model` without AVX-512, and its trainings without bfloat16 | 1 |

## The 113 tests of 2f407166 whose names are gone

Another model, which wrote none of the changes, matched each Go function with its successor by their bodies. No Python test lost its name. The fixtures' helpers were not compared.

| Count | Outcome |
|---|---|
| 79 | Renamed, with the same body |
| 21 | Renamed. They only gained `t.Parallel`, an assertion or an argument, or follow another rename or field. |
| 5 | They assert a fix's new behavior, as exactly as the old one: a search for a whole number, an unfinished mix that keeps its deposit, a recovery without the partner, a deletion that a returning copy no longer hides, and the event `state_lost`. |
| 2 | They run at feature level 4, where the bound of 16 replacements remains. |
| 1 | The expected failure unrefused-agent is fixed, and `TestKnownBugHomeWithAReplacedKeyCannotWithdraw` has its rest. |
| 1 | `TestOnlyALongAbsenceCausesEvents` is split between the lease's status and package `events`. |
| 1 | `TestUnrecoverableGeneratorOfAnEarlierReleaseIsNotPending` reads the flag that replaced the text of earlier agents. |
| 1 | `TestNewAuthorityNeedsANodeThatChecksTheRestore` is deleted with its check. Every node from 88e3997 on checks the restore, and no earlier one can run beside this release. |
| 2 | The writers of two fixtures of 88e3997 are deleted. The fixtures and their tests remain. |

None had to be restored.

### Three doubts

| Doubt | Result |
|---|---|
| No test took a verdict to the page | `TestPageShowsAMixOfFullTrainingsAsReady` trains in full, without the race detector. `TestDesignerSeesThatAPartnersStyleWasLearnedPoorly` plants the other verdict. |
| The AVIF decoder's real memory is not measured under the race detector | It passes without it, so CI needs a run of the files whose build constraint is `!race`. |
| fine-stripes and freehand-curves got harder examples | Sound. Their earlier examples failed before 8ff65ceb, and are now passing tests with the same limits. The new ones failed before too: 274 wrong pixels then and 87 now, and a flat tone both times. Of 21 stripes, only two with a period of 2 fail, as the known issue says. |

## The scripts of earlier bugs on b98bf908

All 13 scripts of unusual inputs passed, and 149 of the 161 scripts of bugs. None showed its bug. Twelve failed in their setup: nine expect an unconfirmed restriction to exit with 0, two wait for
feature level 4, and one was already outdated. Copies of those eleven passed on c97eedda. They accept that exit status only for the one call and its message, or wait for level 5.
In one of the nine, nothing was cut off: with a delay of 1.1 s on the link, `studio pause` was not confirmed within its 5 s.

A second model compared the copies with their originals. That last change had hidden [a bug](bugs/slow-links.md), and the original script now passes. No other change touches a verdict, and all nine
copies that accept the exit status still show their bugs on 178d49d. Three also accept it in their controls, whose links are up, which is looser than needed. The two that wait for level 5 were only read.

## The tests that the lease's write sequence changed

A model that wrote none of the changes up to 1a2a31dc planted each bug below in package `standby`.

| Planted bug | Tests that fail |
|---|---|
| A write does not wait for a restarting standby | `TestRestartLeavesTheStandbyInSync`, and one more |
| A restart forgets the write sequence | `TestRestartLeavesTheStandbyInSync` |
| The standby updates the lease at each poll, without a write | Only `TestAgentActsAfterItsSuccessorHasFailedWithoutAWrite`, because each update restarts its wait |
| The standby publishes only at its start | `TestDiskImageOfAStandbyDoesNotTakeOver` |
| The standby publishes nothing at its start | None |
| A successor confirms without marking the previous agent as out of sync | Five, with both random simulations |
| The previous agent does not wait for its successor's start | `TestAgentActsAfterItsSuccessorHasFailedWithoutAWrite` |
| A home ignores the roster's removed keys | `TestOutdatedHomeRevivesNoStandbyThatARosterListsAsRemoved` |

`TestRestartLeavesTheStandbyInSync` is as strict as before about the standby's state. It no longer bounds the number of updates, because it subtracts each one with a write sequence.
`TestStandbyPublishesOneWriteSequenceAtItsStartAndNoneWithoutAWrite` now does, and fails for the third and the fifth bug.

The tests of lost-delivery, failed-successor and roster-standby assert more than the expected failures that they replace. This was only read for the first. The expected failure recovery-scan was removed although
[a case remains](bugs/recovery-makes-live-home-stale.md), so it is back.

## The changes of the coordinator and the client after b98bf908

A model that wrote none of them planted 14 bugs. Eight were found at once. The other six now have tests, each of which was seen to fail.

| Test or rule | Result | Planted |
|---|---|---|
| `TestCopiesAreBounded` | As strict | No lifetime; no bound on memory |
| `TestEntryIsSentWholeOnceItsCopyMayBeEvicted`, `TestRecordsOfEntriesAreBounded` | As strict, at the new bound | No bound on the later bytes; no eviction of records |
| The age of a record, and the bound on copies in files | Untested. Now `TestEntryIsSentWholeOnceItsCopyMayHaveExpired` and `TestCopiesOutsideMemoryAreBounded`. | No age; no check at the claim; no bound |
| `TestRestrictionEndsTheGrantsOfWaitingMixes` and the tests of a first list | Its replaced case asserted the old rule, and the new one is as exact | A deleted pair is ignored; the listed studios' keys are deleted; a deposit without a grant is kept |
| A first list together with a restricted parent style | Untested. Now `TestFirstListEndsAGrantWhoseParentStyleBecomesPrivate`. | The parent is ignored |
| The fake coordinator of `studio/partners` | It follows the node's rule for `required_digest` | The field is not sent |
| The checker's rule for a first list | Untested in both directions. `TestFaultsInAMixOfDepositsAreFound` has three more cases. | Standing deposits are spared too; none is spared |

The checker is looser in one respect. It accepts any deposit that is not standing after a first list, if a list before the use has the whole cohort. The coordinator keeps only one whose grant a mix
awaits, which no history shows. A use by a cohort that the owner has not listed is still reported.

## The proportions of the Python client

`test_proportions_give_the_shape_that_draw_gives` failed at 8.2% against its limit of 8% after the teacher's training had changed. The drawing code was not the cause: b98bf908 gives the same
figure for the same sample. The sample still had a haze, which Go traces as thin dark lines, and the result depended on the processor (1.7% without AVX-512).
The set-up now removes the haze. The difference is 0.6 to 1.2% on both processor types, and the limit fell to 6%.

## Repetitions after a stall, and reports of lost mixes

A model that wrote none of them read the test changes of 3403746b, 29b0a3b4, efb9230b and 031d5644. The first three keep every assertion, and repeat only after a network timeout or wait for a later
state. The last expects a statement instead of a mix record, as the fix intends, and checks its requester, mix and revision.
