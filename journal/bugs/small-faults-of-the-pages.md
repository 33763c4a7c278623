# Small faults of the pages

browser/designer 13 and browser/owner 11 and 12, found by an independent tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The dashboard hid its last columns on a laptop | No cell could wrap | Headers and texts wrap | `TestDashboardNamesWhoBlocksAMix` |
| A waiting mix would "leave out" its requester, in one sentence per member | Each member was described alone | It says that the mix fails, and groups equal deadlines | `TestDeadlinesAreGroupedAndNeverLeaveOutTheRequester` |
| A blank title, an icon on its own row, kept sketches without their mix, a sign-in form without a reason | Omissions | Each is shown | labels_test.go |
| A request was missing from the list under the pointer | The rows are held so that none moves under a click | A note says so | `TestSharingFormRecoversAndNeverUndoesAnotherOwnersChange` |
| An owner was told to tell the owner, "Outdated" had no reason, and words broke in tables | Omissions | Other texts and widths | None |

A sketch still cannot be enlarged on the page, and a kept sketch shows its mix but not its blend.
