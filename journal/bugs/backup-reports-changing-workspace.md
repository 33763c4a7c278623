# A backup reported a missing index for an intact workspace

A lead of an independent tester (a model).

- **Symptom.** `studio backup` exited with 1 for a missing `index-1` in 3 of 83 runs, while accounts were added, uploading and removed.
- **Cause.** A first upload stores its file before the index, and a removal deletes the index and the files in any order. The backup read the
  directory between those steps.
- **Fix.** The backup reads an index, and lists the files if that fails, under a lock that excludes those changes.
- **Cost.** Changes of workspaces wait for that read.
- **Test.** `TestFirstUploadAndRemovalOfAWorkspaceCauseNoOmission`.
