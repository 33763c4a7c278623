# Tests raced with background work

A model ran the tests that start agents and nodes with random delays at every lock, channel receive and goroutine start, and
between the steps of the test itself.

| Test | Race | Fix |
|---|---|---|
| `TestRemovedStudioReportsItsDropAndAfterARejoinTheOutcome` (failed in 1 of 15 runs with delays up to 250 ms) | It stopped the studio once that knew the mix. If the studio had sent its head by then, it rightly reported no drop. | The studio's second round is blocked, so it has sent a delta and no head. |
| `TestOlderIdentityDirectoryReleasesNoPair`, `TestRestoredEarlierMembershipHoldsNoPair` (found by reading; no failure seen) | They copied the identity directory while the import of a new style was still to write its history there. `os.CopyFS` fails if the temporary file is renamed meanwhile. | `copyIdentityDirectory` first waits until the library is idle. |
