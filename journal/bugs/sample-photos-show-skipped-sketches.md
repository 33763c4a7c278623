# The sample photos can be sketches of skipped pairs

review11-files/04, found by an independent tester (a model). [Declared sides](../declared-sides.md) fixed it.

- **Symptom.** The first 6 pairs of a pix2pix layout were swapped, and their directory was renamed while the studio was paused. All 6 sample photos were sketches, 4 of them from pairs that the last import had skipped.
- **Cause.** While an import is pending, `ReadSamplePairs` imports only the requested pairs, so `rejectSwappedPairs` has only their median ink and appearances.
- **Needed.** The reference or the skipped pairs of the last import, stored with the style. That was not attempted.
- **Test.** `TestKnownBugSampleHasAPairThatTheImportSkips` is the expected failure.
