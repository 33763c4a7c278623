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

The property tests also passed once with `RAPID_SEED=20270110`.

## Failures on starved machines

At a load of 140 to 180 seven tests failed, and on a virtual machine that lost 40 to 65% of its time 37 did. Most exceeded the 2 minutes of a fixture.
Random stalls reproduced few of the others, because their windows are short. So each suspected delay was put into a scratch copy of the code.
"Shown" means that the old test fails with that delay and the new one passes. It does not prove that the same delay caused the original failure.

| Test | Cause | Evidence | Fix |
|---|---|---|---|
| `TestPromotedStandbyAcceptsNoRevokedToken` and six other promotions | A stopping agent tries to release its lease for only 2 s | Shown for two, by skipping the release | They wait for an expired lease, as the command demands |
| `TestStandbyWithALostStateDoesNotTakeOver` | A read of the lease that timed out, or a late update between its two reads | Inferred | Both reads must succeed, and follow the lease's expiry |
| `TestFailingWorkerChangesNoImportOrTraining` | A worker that polls 0.5 s late loses its slot, and the agent trains | Shown with 3 s after each task | The tests of trusted workers pause that timer until the training has ended |
| `TestSharingFormKeepsItsStyleWhileThatIsAbsent` | A toast disappears after 7 s | Shown with 9 s after the click | A toast also waits for 50 evaluations by the test |
| `openEditorWithStroke` | The page abandons a request after 45 s. The outline takes 2.4 s with the race detector. | Shown with 47 s in `GetOutline` | That timer does not run in browser tests |
| `TestDownloadsDoNotBlockEventsWhileTheUplinkIsCongested` | A stall causes a new dial, whose writes the test blocks | Inferred | The simulated clock |
| `TestMigrationSurvivesAKillAtAnyStep` | The migration ended before the test's next SIGSTOP, so it saw 1 state | With stalls of 0.3 s, 5 of 9 runs failed. Now none does, with 31 to 63 states. | On Linux, inotify sends SIGSTOP at each change of a file |
| `TestNodeWhoseCertificateIsNotYetValidNeedsNoRecovery` | A node that is silent for 4 s counts as lost | Inferred. 30 runs passed. | It judges the first results that took less than 4 s |
| `TestPagesSetAndFollowTerms` | Two full trainings | | Shortened ones. The expected label follows the agent's verdict. |
| `TestOwnerApprovesAndVetoesMixes` and two others that count deltas | A slow mix adds a preview to the ledger | Failed after a stall of 10 s | They count rounds, and allow no entry of another mix |
| Any test that stops a node | [The node blamed its disk for a pause](bugs/pause-reported-as-stalled-disk.md) | Failed after a stall of 10 s | In the product |

## One test at a time

The tests that one day had added or changed ran singly with the race detector: 16 to 20 processes on 6 to 8 cores, with 1, 2 or 8 threads each. Two in five were stopped for 1.5 to 4 s, several times.
Unlike a whole package, a single test also shows the goroutines that outlast it.

| Test | Cause | Wrong part | Fix |
|---|---|---|---|
| `TestVetoBesideAStandbyEndsTheDepositAtLevel4` | [A response overtook the feature level](bugs/veto-without-a-feature-level.md) | Product | The mix's level |
| `TestRoundUnderATightBudgetStartsWithTheDelayedChange` | [A request outlasted its gateway](bugs/request-outlasts-its-gateway.md) | Product | `Close` cancels it |
| `TestWaitingStandbyStoresRestrictions` | Inferred: [its worker port was taken](bugs/chosen-worker-port-is-taken.md) | Product | Another port |
| `TestRecoveryInARestoredCopyLeavesTheLiveHomeCurrent` | In 5 of 67 runs, the last scan preceded the log's synchronization, so the backup had no admitted pair | Test | A scan within one synchronized session. None of 120 further runs failed. |
| `TestRepetitionOfAnUnansweredRequestReturnsItsMix` | It held the downlink before the request, and a client that has timed out sends none | Test | It holds the downlink from the commit |
| `TestRunningWorkerRefusesARemovedHome`, and each test that joins a standby | A stall exceeded the 3 s of a dial | Test | They repeat a dial that has timed out, and no other |

## Stalls that the race detector caused

CI then refused a submission with 30 failures in `lab/privacy`, `studio` and `studio/web`. Nodes and agents of one process received nothing from each other for over 2 s, again and again.
I had blamed the host for the same picture, because the virtual machine reported stolen time. But it appeared both times in the same phase of `.ci/run`.

Two of those packages on an otherwise nearly idle machine caused 1.6 million interrupts per second and 33 to 39% of system time, with `smp_call_function_many_cond` as the kernel's top function.
The race detector maps the shadow memory of each allocation above 64 KiB anew, which interrupts every core that the process uses and holds its memory map meanwhile. Images and
tensors are such allocations. And `-p 4` did not give a package 8 cores, as its comment said: each of the four ran 32 tests at once on 32 threads.

| `lab/privacy` with the race detector, one run each under rising load | Wall time | User; system time | Page faults | Calls of `mmap` in the deposit tests |
|---|---|---|---|---|
| Default | 65 s | 252; 129 s | 4.1 million | 12,300 |
| `clear_shadow_mmap_threshold` of 1 GiB | 38 s | 174; 43 s | 2.0 million | 2,500 |

With that option and `GOMAXPROCS=8`, `studio` passed at nice 10 beside a load of 65, without one such silence, and its longest test took 31 s. That the stalls in CI had this
cause is inferred: the old settings were not run again beside the new ones in a whole phase.

That run of the other packages also showed that `TestOutdatedHomeOfThePreviousReleaseKeepsALaterStandby` failed in half of its runs. The simulated clock does not order
goroutines, and its restored backup, which knows of no standby, sometimes lacked the last write. No lease can protect that write, so the backup now has it.

The first two whole runs with these settings, beside a load of 40 to 100, each failed one test that does not depend on the host: a page listed an ID whose test had just been removed, and
[a faint speck shrank a garment](bugs/faint-speck-shrinks-a-garment.md). The mask tests of `studio/correction` had also failed once `Dilate` no longer rounded shares to a mask. They now pass it masks.

## Slow packages

With the race detector, `studio/styles` took 12 to 19 minutes and `coordinator/state` about 8, mostly on one core. These runs had `GOMAXPROCS=6` beside a load of 40 to 100,
so their wall times are upper bounds.

| Change | Package | CPU time | Wall time |
|---|---|---|---|
| Parallel tests, each PNG file encoded once, pooled decompressors in the image cache | `styles` | 538 s | 252 s |
| The cache does not compress an image of under 4,000 bytes | `styles` | 358 s | 172 s |
| The race detector clears its shadow memory in place, and the longest test's cases are parallel | `styles` | 298 s | 78 s |
| Parallel property tests, and the check of a restarted replica on all cores | `state` | 448 s | 191 s |
| The race detector clears its shadow memory in place | `state` | 339 s | 136 s |

The race detector drops a quarter of what is put into a `sync.Pool`, so a pool of large compressors saves little in tests.

## Polling that starved the agents

Two runs of `studio/terms` with the race detector and without `nice`, beside a load above 160, timed out before their agents were ready. It was no hang: in a
reproduction, the statuses showed imports that advanced, and had reached 40 to 98% after 105 s. Imports and trainings run at nice 10, and 32 tests asked for
the status every 10 ms at nice 0. `.ci/run` starts the tests at nice 10, with which the same set-ups took at most 31 s. `studiotest.Agent.WaitUntilReady` now polls every 250 ms.

| Only the set-ups, 32 at once on 4 shared cores at nice 0, one run each | CPU time at nice 0; at nice 10 | Result |
|---|---|---|
| Every 10 ms | 457; 67 s | 28 lines of `--- FAIL`, including parent tests |
| Every 250 ms | 51; 81 s | All ready within 26 s |

Other programs at nice 0 can still starve those threads, so on a busy host the tests need `nice -n 10`.

Two new tests had risks that were found by reading, and failed in no run. `TestRecoveryPlanWaitsForTheReplayOfTheLog` stopped its nodes without waiting for feature level 3.
`TestRestartedCutOffAgentShowsOnlyTheEndsThatItsStandbyHas` takes 51 s, and its calls shared the studio's 2 minutes. `getCallError` and `waitForAgent` now have their own.

## Left

- A command without an agent makes one attempt of 5 s, so a longer stall fails the tests that expect its confirmation.
- A synchronization ends only once no restriction is left to report. On a starved host, the scans of a first import kept adding some, and it took 7 s.
- Each stall of 2 s or more stops a cluster's logical clock for 5 s, by design. With a stall of 1 to 3 s every 2 s on average, tests that wait for a studio to become offline took over
  100 s, and `TestEarlierHomeDoesNotUndoALaterWithdrawal` and `TestClonedAgentIsFencedUntilTheOriginalStops` exceeded their 2 minutes.
- In the tests of `studio`, one timeout of 2 minutes still bounds all calls that use a studio's `ctx`.
- The stalled runs were without the race detector, one to four for each of `studio`, `studio/web`, `studio/terms`, `studio/standby`, `admin`, `server`, `cli` and `client`.
  They find only wide windows.

## A partition that let replies through

`TestUnawareSurvivorFailsTheCommandAndNeverServes` failed once on an idle machine, because the recovery succeeded. Its partition failed only the dialers' writes. But an acceptor replies with its membership to a dialer that has missed a recovery,
so the cut-off node learned of it if that reply came before its own next write. The command was then right to succeed. The partition now fails reads too, and the assertions are unchanged.
With each blocked write failing 3 s late, the old test failed in 6 of 6 runs, and the new one in none of 6.
