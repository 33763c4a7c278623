# The pairs of a removed style enter no style beside an unmatched line (clients10/05)

- **Found by** an independent tester (a model).
- **Symptom.** After `studio style remove`, the pairs are reported as new, and unused until another definition's unmatched line is corrected or removed.
- **Cause.** `RemoveStyle` deletes their membership, and a style around an unmatched line takes no unknown pair.
- **Not fixed at first.** Exempting them was rejected without an implementation. If the removed style lies in the renamed directory of that line, its pairs belong to that
  definition, and the exemption would share them with the enclosing style. The present behavior shares less, and is reported.
- **Fix.** With explicit membership, such a pair is known as that definition's and is held. The others return.
- **Test.** `TestRemovedStyleReturnsItsPairsBesideAnUnmatchedLine`.
