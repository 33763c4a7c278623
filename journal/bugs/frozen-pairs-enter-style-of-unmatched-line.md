# Frozen pairs of a private style fell into the style of the unmatched line

review-fourth/02

- **Found by** an independent tester (a model).
- **Symptom.** New pairs of a private style around an unmatched line of the enclosing shared style reached a partner after a rename.
- **Cause.** The style of the unmatched line was exempt from the check, whatever had brought the pair there.
- **Fix.** It is exempt only if neither style has an unmatched line, that is, once the line matches again.
- **Test.** `TestUnassignedPairsStayOutOfTheStyleOfTheUnmatchedLine`.
- **Cost.** Pairs that were edited and renamed between two scans need a release if either definition still has another unmatched line.
