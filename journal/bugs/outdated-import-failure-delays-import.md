# The failed import of a damaged file delayed that of the repaired one

- **Found by** a developer (a model): `TestHalfWrittenFileIsNotDeleted` failed in about 1 of 100 runs.
- **Symptom.** After the file was repaired, the style stayed unreadable for another retry delay, which can be 5 minutes.
- **Cause.** The scan that saw the repair cleared the retry time, and an import that was still running on the earlier files set it again.
- **Fix.** A change of the files is remembered until the next import starts.
- **Tests.** `TestFailedImportOfEarlierFilesDelaysNoImport`.
