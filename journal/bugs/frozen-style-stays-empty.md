# A style around an unmatched line lost all its pairs after a short outage (studio/04)

- **Found by** an independent tester (a model).
- **Symptom.** Its directory was empty for a few seconds. Every pair then counted as new, and its mixes never resumed.
- **Cause.** The known pairs were those of the latest revision, which was the empty one.
- **Fix.** The scan takes the known pairs from the membership file, which keeps absent pairs. A release therefore also works while
  a line is unmatched.
- **Test.** `TestStyleAroundAnUnmatchedLineKeepsPairsAndTakesNoNewOnes`.
- **Cost.** None.
