# Touching an unwatched file aborted an upload

ID: touched-file. Found by an independent tester (a model).

- **Symptom.** On a network share, a new modification time of one file ended the upload of its style, which then began again.
- **Cause.** Without notifications, the agent compares each file's status every 100 ms during an upload, and could not wait for the scan that reads a changed one.
- **Fix.** The check itself hashes a file whose status has changed and whose size has not. If the bytes are the same, it only requests a scan.
- **Cost.** The abort after an edit that keeps the size comes one file's hash later. More than 16 touched files between two scans still abort, because the upload continues while they are read.
- **Test.** `TestOnlyOtherBytesInAnUnwatchedFileAbortAnUpload`. Its first half was the expected failure.
