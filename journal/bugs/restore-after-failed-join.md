# A restore failed in a home in which a join had failed

tools/08, found by an independent tester (a model).

**Symptom.** `studio restore` ended with "file exists" at every attempt.

**Cause.** It renamed the whole `identity/`, which the join had created.

**Fix.** It moves the files, the key last.

**Test.** `TestRestoreSucceedsAfterAFailedJoin`.
