# A renamed or touched file ended a refresh's wait, and aborted uploads

Found by an independent tester (a model).

- **Symptom.** After one `chmod`, a refresh completed without the added pairs. With a rename every 1.5 s, a deposit of 11 KB had not arrived after 51 s and 233 KB.
- **Cause.** A style has no revision between such a change and the next import. The wait took that for a failure, and the upload for a possible deletion. A rename also
  fails a run that is loading its pairs.
- **Fix.** Work has failed only if no file has changed since it started, as the next scan shows. An upload needs only a scan that assigns the bytes of its pairs to the style.
  The deposit arrives after 3 s and 33 KB.
- **Not covered.** A touched file that the watcher cannot follow, as on a share, still aborts an upload, because only the next scan can tell it from an edit.
- **Cost.** A failed training is repeated at once after a change of the style's files.
- **Tests.** `TestRenameEndsNoWaitForAnUpdate`, `TestRenamedAndTouchedFilesEndNoUpload`.
