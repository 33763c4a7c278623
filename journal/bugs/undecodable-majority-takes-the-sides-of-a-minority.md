# Pairs that became decodable during an import took the sides of a minority

A lead without an ID, found by an independent tester (a model) in the code. It was confirmed by a unit test, not on the real programs.

- **Symptom.** 100 pairs of a pix2pix layout were preallocated when its sides were checked, and complete when they were loaded. The import succeeded with the sides of the one decodable pair, which had the opposite ones.
- **Cause.** Only [the sample of a directory](undecodable-directory-is-admitted-unjudged.md) recorded the pairs that it omitted, and the style's own sample did not.
- **Fix.** It records them too, so the import fails as for a changed file and is retried.
- **Cost.** One more import in that case.
- **Test.** `TestMajorityThatBecomesDecodableDuringAnImportDoesNotTakeTheSidesOfOnePair`.
