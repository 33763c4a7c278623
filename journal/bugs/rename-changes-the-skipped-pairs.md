# A rename changed which swapped pairs were skipped

review11-files/03, found by an independent tester (a model). It is a regression of [0ee496c](single-pairs-with-opposite-sides.md), and a remainder is open.

- **Symptom.** A pix2pix layout with 8 swapped pairs of 128 had 5 revisions under 6 directory names, and renames restarted the training.
- **Cause.** Single pairs were compared with a sample that was selected by the hashes of the paths.
- **Fix.** `selectSampleIndexes` selects the 15 loaded pairs with the lowest IDs.
- **Still open.** Added or deleted pairs can change that sample and the median ink, and so admit a skipped pair or remove an imported one. A removal restarts the training. A fix needs stored decisions, and was not attempted.
- **Cost.** A layout with a candidate decodes up to 15 more pairs, whose results are cached. The detection rates were not measured again.
- **Tests.** `TestRenameKeepsTheSetOfSkippedPairs` fails without the fix. `TestKnownBugAdditionChangesTheSetOfSkippedPairs` is the expected failure.
