# The share fields showed another blend than the files had

browser/designer 4, 5 and 9, found by an independent tester (a model).

- **Symptom.** A typed share that equalled the shown one was not held. A refused share stayed in its field while files used another. A lock stored a
  blend that another browser had replaced.
- **Cause.** No change event follows an equal text. Only the request of a mix checked the fields, and the refusal was a toast. A lock counted as a
  change, because it rounds the weights.
- **Fix.** Enter or a blur applies any typed text. A refusal stays below its field, and blocks every download, star, export and saved blend. Of two
  styles, the latest typed share counts. A lock stores nothing.
- **Cost.** After a reload, a blend that was only locked has its unrounded weights again.
- **Test.** shares_test.go in internal/studio/web.
