# A deleted pair's deposit served while the publisher waited

Found by an independent tester (a model).

- **Symptom.** While new files were hashed, a key for a new studio was pending. A mix 46 s after a deletion drew the deleted mark.
- **Cause.** One goroutine uploaded and ended deposits, and an upload waited for the whole scan. A running upload also ignored the deletion until the scan's end.
- **Fix.** During each task, a second goroutine checks every second for deposits to end. An upload stops waiting for a scan once that shows its pairs to be missing.
  Cancelling the task was rejected: deletions in one style would restart the uploads of the others. The deposit now ends after 10 to 11 s.
- **Not covered.** New keys and deposits still wait for the hashing, because a new private file can cause a hold.
- **Cost.** One more listing for such a withdrawal.
- **Tests.** `TestDepositEndsWhileAnotherUploadIsBlocked`, `TestDeletionEndsAnUploadThatAwaitsALongHashing`.
