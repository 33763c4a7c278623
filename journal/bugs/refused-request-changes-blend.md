# A refused request changed the blend of a colleague's mix

agent/12 = consent/24, found by an independent tester (a model).

**Symptom.** Two requests with one ID overlapped, and the accepted mix got the own styles of the other.

**Cause.** Each request overwrote `own-styles.json` under its ID before the coordinator had decided.

**Fix.** The accepted request carries its own styles (restore-changes-blend.md). For a cluster below feature level 3, version
2 of the file keys them by ID, model, designer and cohort.

**Test.** `TestAbandonedRequestDoesNotChangeTheBlendOfItsID`.

**Left.** Below level 3, two overlapping requests of one designer that agree in all of those, and differ only in the division,
still share an entry.
