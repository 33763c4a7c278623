# A directory that became decodable during an import was not judged

A lead without an ID, found by an independent tester (a model). It is a remainder of 897004a.

- **Symptom.** The files of a pix2pix directory with opposite sides were preallocated when it was checked, and complete when they were loaded. Its sketches were used as photos.
- **Cause.** `contradictsPhotoSide` omitted undecodable pairs, on the assumption that the import would skip them.
- **Fix.** The import fails as for a changed file, and is retried, if it loads such a pair and the check can now decode it too.
- **Not chosen.** Failing whenever such a pair is loaded: an unreadable pair that is in the cache would fail every import.
- **Cost.** One more import in that case.
- **Test.** `TestDirectoryThatBecomesDecodableDuringAnImportIsNotAdmitted`.
