# A synchronized standby lacked a confirmed photo

- **Found by** an independent tester (a model).
- **Symptom.** After a concurrent removal and upload of one photo, the successor listed it without its file.
- **Cause.** The request had the outdated tombstone and the new file, which the follower then deleted. A failed `open` also skipped a file.
- **Fix.** The file is sent again if its tombstone became outdated during the request. Only damage skips a file.
- **Cost.** None.
- **Tests.** `TestUploadDuringTheReplicationOfItsRemovalStays`.
