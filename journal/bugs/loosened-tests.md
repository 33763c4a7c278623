# Tests that had been loosened

W4, W7 to W12, W14 and W15. A reading of the project's records and git log (by a model) listed them. W1 to W3 are in
server-tests-fail-under-load.md.

| ID | What had changed | Now |
|---|---|---|
| W15 | No test caught a loosened budget check in the node, or `locateEntryData` ignoring the term | `TestPromise4DeltaOverTheBudgetIsNeverProposed` and `TestEntryDataIsLocatedOnlyForItsOwnTerm`. Each fails with its seeded bug. |
| W4 | 8aff1f2: `verify` tries both levels for a mix that only agents of 1dd2685 recorded | Those records hold neither the level nor a norm limit, so nothing stricter can be decided. `TestOldRecordsPassOnlyWithTheArithmeticOfOneLevel` shows that a mix passes only if every update is right at one level, and that one newer agent fixes the level. One real gap is closed: a receipt that recorded a `norm_limit` of 2^63, the marker for "not recorded", passed. |
| W7 | cfbe9ba: lighter workloads in the policy model | The three earlier workloads are back beside the new ones, and meet the tighter bound. |
| W9 | 29727d1: quick models in the command tests, and a restored agent without pairs | The restored agent has its pairs again. The quick models stay: they differ only in their numbers of steps, and `TestMixesCompleteAfterLeaderKill` runs the real models in real processes. |
| W11 | 8b3a884: the codec's gain may be far below 1 | That commit replaced the gain correction by error feedback, so the old property no longer holds by design. `TestDecodedDeltaIsAProjectionOfTheValues` checks the new one with the old tolerance (0.04) and the old cases. `TestErrorOfTheCommittedSumStaysBounded` shows that the remainder arrives. The norm check kept its tolerance; 0.87 is the square root of the 75% that the projection carries. |
| W14 | Skips | The merge property now asserts that a merged update is absent exactly if a change exceeds `maxUpdateNorm`. The upgrade test fails if a complete clone lacks its commit. Browser tests already fail in CI without Chromium. The load tests still need `-full-scale`, because they need the whole machine. |
| W10 | ab68ead: previews are exempt from the simulator's receipt checks | Right as it is. A preview belongs to no round and a later head may replace it, so no receipt has to name it. `verify` checks its size, and that each preview in a receipt was sent by that member. Its time to acknowledgement is not measured. |
| W12 | a69cdad, 35be602: the minimum error of a shuffle fell | Right as it is. The value is a deterministic property of the scorer, which changed above 16 pixels. It is 0.9 again at 16 pixels, and both bounds are within 0.02 of the scores (0.916 and 0.848). |
| W8 | 09983e6: `peak-faults.json` got the new peak load, another studio is paused, and the faults come 2 to 5 s later | The kinds and durations of the faults are unchanged. The earlier file (`git show 09983e6^:scenarios/peak-faults.json`) passes on 4d6a645: 300 of 300 mixes complete, and no violation. |
