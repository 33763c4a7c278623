# Tests that depended on the host

**Problem.** CI refused two submissions for one test each, and failed three more beside other load.

**Method.** CPU contention alone rarely reproduces a failure, because it slows everything evenly. Each package with real timers was built with the race
detector and stopped with SIGSTOP for 0.8 to 2 s, about every 5 s, on 32 cores with a load of 40 to 55.

| Test | Cause | Wrong part | Fix |
|---|---|---|---|
| `TestUnsubscribedClientStaysWhileItsUploadIsSlow` | [The cap paused for 0.82 s](bugs/uplink-cap-pause-redials.md) | Both | Shorter bursts, and the simulated clock |
| `TestTicksDoNotAccumulateWhileNothingCommits` | A pause of 1 s adds a tick, by design | Test | The simulated clock |
| `TestRecoveryReturnsOnlyOnceSuspendedSurvivorsAreActive` | Inferred: it asked whether a node serves after the command had returned. 40 runs on two cores with stalls passed. | Test | It records the answers that the command received |
| `TestOnlyAnAllowedWorkerImportsAndTrains` | [One timeout for the whole test](bugs/worker-test-shares-one-timeout.md) | Test | A timeout per call |
| `TestOwnerSeesThatAStyleWasLearnedPoorly`, `TestStyleThatWasNotLearnedIsReportedAsPoor` | Not the host: the agent's random seed let 2 of 120 trainings pass the verdict | Both | The test models have a fixed seed |
| `TestRejoiningKeepsApprovalAndDeletionsAndSetsTheSharing` | A `studio leave` that was not committed undid the next join's sharing | Product | See `bugs/` |
| `TestLossOfTheDownloadConnectionKeepsTheSession`, `TestUnsubscribedClientLeavesASilentNode` | They count sessions and dials, and a stall of 1.5 s rightly adds one. The first failed at a load of 100. | Test | The simulated clock |
| `TestExternalHeadContinuesAfterAnErrorAndARestart` | [Another member's head arrived first](bugs/external-head-restarts.md) | Product | The head continues at a later version |
| `TestHalfWrittenFileIsNotDeleted` | [A scan and a failing import at the same instant](bugs/outdated-import-failure-delays-import.md) | Product | The import is repeated at once |

**What failed.**

- The first replacement of the recovery test asked only that the survivor was no longer suspended. It passed with a command that returns too early, which the
  old test caught in 2 of 3 runs. The present one caught it in 1 of 3.
- The client's uplink cap cannot run on the simulated clock, which stands still while a goroutine waits for a mutex.
- Seed 1 was the first choice for the test models, and is one with which the verdict misses the tests' style. Seed 0 marks it, so those tests cover the
  reporting of a verdict, and the miss is the open bug `unpredictable-style`. Five other styles without a relation to their photos were also unmarked for 5 to 19
  of 120 seeds, and with the full training all 14 runs were. My first guess, memorization, was wrong: the judged pairs are held out. By reading, their photos are
  warped onto their sketches, which gives the position of the ink away.
- `TestAgentsWorkThroughHTTPSProxyAndAfterSleep` failed only because the SIGCONT of this method also woke an agent that the test had stopped.

**Left.** With the race detector at nice 10 and a load of 140 to 180, processes stood still for over 2 s at a time, and seven tests failed, all within the same three
minutes. Four exceeded the 2 minutes of a fixture: `TestRefreshOfAMixWithoutWeightsReturnsToEqualShares`, `TestHolderKeepsAWithdrawalWhileOffline`,
`TestOwnerSeesDataProblemsSplitsAStyleAndBlendsItsParts` and `TestPagesSetAndFollowTerms`. The causes of the others were not examined:
`TestFailingWorkerChangesNoImportOrTraining` (the worker got no task), `TestOutlineEditorKeepsACorrectionThatWasSavedMeanwhile` and
`TestSharingFormKeepsItsStyleWhileThatIsAbsent`.

The property tests also passed once with `RAPID_SEED=20270110`.

On a virtual machine that lost 40 to 65% of its time to its host, 37 tests failed with the race detector: 17 in `studio`, 13 in `studio/web`, 6 in `studio/terms`, and
`TestDownloadsDoNotBlockEventsWhileTheUplinkIsCongested`. Most exceeded a timeout, one of them that of a loopback dial. These look like races of the tests, and are not fixed:

- That test of the server blocks every later write of the studio, so a new dial after a stall never completes.
- `TestPromotedStandbyAcceptsNoRevokedToken` had its promotion refused, and `TestStandbyWithALostStateDoesNotTakeOver` failed its last assertion.
- `openEditorWithStroke` found no open editor after its click, in both starved runs.
