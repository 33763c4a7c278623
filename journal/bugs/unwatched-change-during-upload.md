# An upload outran a changed file by about 7 s where there are no notifications (K2)

- **Found by** a model that reviewed the upload check.
- **Symptom.** On macOS, Windows, NFS, or with linked files, a pair was overwritten while an upload waited or was repeated, and what had
  been learned from it still left.
- **Cause.** All files were checked only before the wait for the uplink. During the upload, a check stopped after 500 ms and then waited 50
  times its duration. A change that it found took effect only after the next scan.
- **Fix.** All files are checked again after a wait for the uplink, and then pass after pass until the upload ends. A changed file of a source
  aborts it at once. So that an offline laptop does not check files for hours, the upload ends after 2 s without a session, and the next one
  waits for the session before its check.
- **What no check can close.** Without notifications, a file can change just after its status was read. An upload therefore outruns a change
  by up to two passes plus 0.1 s, and by the age of a network file system's attribute cache. Only locking the owner's files could end that.
- **Tests.** `TestUploadEndsAtTheFirstCheckAfterAnUnwatchedFileHasChanged`, `TestUploadOfUnwatchedFilesIsCheckedAgainAfterAnOutage`.
- **Cost.** Such a data set's files are checked almost continuously while an upload runs.
