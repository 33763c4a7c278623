# Pairs that were moved in steps stayed held after their line was corrected

review-fourth/05

- **Found by** an independent tester (a model).
- **Symptom.** Only the pairs of the last step returned to the shared style.
- **Cause.** While the line still matched, the earlier steps counted as moves into the private default style.
- **Fix.** Once the line matches nothing, the pairs that an enclosing style holds may return at their present path (`is_correctable`). A pair that
moves again needs a release.
- **Test.** `TestCorrectedLineRegainsOnlyThePairsThatHaveNotMovedAgain`.
- **Cost.** A pair that the owner had moved out on purpose also returns if the corrected line selects its path. Pairs still need a release if the
line is changed while it has a match.
