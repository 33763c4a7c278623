# Are four changed tests as strict as before?

A model that had written none of the changes read each one, and seeded the bug that the test is for.

| Test | Change | Verdict |
|---|---|---|
| `TestCancelledUploadResumesOnItsNodeAfterASecondFault` | Before its first commit, f385925, its reset was moved to the moment of the cancellation | Strict for its bug: without `isLastUploadCancelled` it fails in 10 of 10 runs. The earlier order met another bug, which now has its own fix and test (bugs/short-outage-restarts-upload.md). |
| `TestAddedAccountDoesNotOwnItsPredecessorsUnansweredRequest` | 6f74d1d removed the request's own styles | As strict. The assertions are the same, and ownership depends only on the designer and the ID. With an empty `ListUnansweredIDs` it failed in 20 of 20 runs. |
| `TestRestartedNodeWaitsForMissingPeerUntilOverridden` | b788fde replaced the override with a plan | It had become weaker. It showed "has restarted" only after the recovery, with an empty plan that names no survivor. It again requires that refusal before the recovery, for a plan with a wrong incarnation, and fails if only a missing one is refused. Its retry is right: a plan is refused while a survivor still has a leader, and the command repeats it too. |
| `startHeldUploads` in the page's tests | 92c7131 waits for one held upload instead of three | As strict. The same commit made the page send one photo at a time, so three never occur. One upload is held and four are queued when the account changes, and the assertions about all five are the same. |
