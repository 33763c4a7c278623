# Are four changed tests as strict as before?

A model that had written none of the changes read each one, and seeded the bug that the test is for.

| Test | Change | Verdict |
|---|---|---|
| `TestCancelledUploadResumesOnItsNodeAfterASecondFault` | Before its first commit, f385925, its reset was moved to the moment of the cancellation | Strict for its bug: without `isLastUploadCancelled` it fails in 10 of 10 runs. The earlier order met another bug, which now has its own fix and test (bugs/short-outage-restarts-upload.md). |
| `TestAddedAccountDoesNotOwnItsPredecessorsUnansweredRequest` | 6f74d1d removed the request's own styles | As strict. The assertions are the same, and ownership depends only on the designer and the ID. With an empty `ListUnansweredIDs` it failed in 20 of 20 runs. |
| `TestRestartedNodeWaitsForMissingPeerUntilOverridden` | b788fde replaced the override with a plan | It had become weaker. It showed "has restarted" only after the recovery, with an empty plan that names no survivor. It again requires that refusal before the recovery, for a plan with a wrong incarnation, and fails if only a missing one is refused. Its retry is right: a plan is refused while a survivor still has a leader, and the command repeats it too. |
| `startHeldUploads` in the page's tests | 92c7131 waits for one held upload instead of three | As strict. The same commit made the page send one photo at a time, so three never occur. One upload is held and four are queued when the account changes, and the assertions about all five are the same. |

## Tests that failed at a load over 100

| Test | Cause | Change | Evidence |
|---|---|---|---|
| `TestEachWithdrawalEndsTheDeposits` | Its setup shares a style. The node stalled for over 5 s, and the command answered, as documented, that it must be repeated. | The tests repeat such a command, and wait for a restriction's confirmation. | With the process frozen for 6 s at a time, the old test failed with the same error and the new one passed. |
| `TestCrashAtEachStepOfACommitCommitsOnce` | It waited without end unless the node that it had chosen proposed the upload as the leader. | An attempt that misses its step is checked too, and another follows. | With the studio moved to a follower, the old test hung in the same subtest and the new one passed. Freezing reproduced nothing, so the cause is inferred. |
