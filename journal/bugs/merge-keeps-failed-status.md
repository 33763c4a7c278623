# A restore kept `failed` for a mix that the backup had as complete

review4-cluster/01, found by an independent tester (a model).

- **Symptom.** A cluster was restored from before a mix's completion, and a new home copied its `failed` status. The studio's backup had the
  mix as complete at the same version, and its restore did not change the status.
- **Cause.** Two final statuses were ordered by their version only.
- **Fix.** A success supersedes any other final status.
- **Test.** A case of `TestRestoreMergesTwoRecordsOfAMix`.
