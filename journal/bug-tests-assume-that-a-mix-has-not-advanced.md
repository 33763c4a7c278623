# Tests assumed that concurrent work had not advanced

A model ran the tests that start agents and nodes with random delays at every lock, channel receive and goroutine start, and
between the steps of the test itself.

| Test | Race | Fix |
|---|---|---|
| `TestRemovedStudioReportsItsDropAndLearnsTheOutcomeAfterItRejoins` (failed in 1 of 15 runs with delays up to 250 ms) | It stopped the studio once that knew the mix. If the studio had sent its head by then, it rightly reported no drop. | The studio's second round is blocked, so it has sent a delta and no head. |
