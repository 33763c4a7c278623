# An uploaded revision could count as used only by the generator

A lead from the review of the consent fixes; not reproduced on the running system.

- **Found by** an independent tester (a model).
- **Symptom.** `studio uses` would omit the holders of a revision that first shaped a generator and then an upload.
- **Cause.** `recordDisclosure` returned early if the revision was listed, without raising `uploaded_revision_count`.
- **Fix.** It compares with that count.
- **Test.** `TestUploadCountsARevisionThatTheGeneratorHadUsed`.
- **Cost.** None.
