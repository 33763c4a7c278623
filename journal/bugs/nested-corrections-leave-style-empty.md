# Correcting the outer of two nested definitions first left the inner style empty

review-fourth/03

- **Found by** an independent tester (a model).
- **Symptom.** After a rename and both corrections, the shared inner style had no pairs until a release.
- **Cause.** Between the corrections the private outer style held the pairs, which fc5899c took for a move by the owner.
- **Fix.** A holding style is recorded with the path. A pair that has stayed at the path at which an enclosing style held it returns when its own
definition selects that path.
- **Test.** `TestNestedStyleRegainsItsPairsIfTheOuterLineIsCorrectedFirst`.
- **Cost.** A path for each held pair and holding style in `style-membership.json`.
