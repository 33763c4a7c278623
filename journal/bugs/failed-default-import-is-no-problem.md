# A default style whose first import failed was no problem beside a named style

clients5/03, found by an independent tester (a model).

- **Symptom.** After a join, the default style waited for `studio share`. `studio status` was ready, and there was no event, or a `problem` and a false `problem_resolved`.
- **Cause.** A default style without pairs is no problem beside a named one. That rule used the number of imported pairs, which is also 0 after a failed or refused import.
- **Fix.** It uses the pairs that the scan has found.
- **Cost.** A default style that has only unusable pairs is now a problem too.
- **Test.** `TestFailedFirstImportOfTheDefaultStyleIsAProblemBesideANamedStyle`.
