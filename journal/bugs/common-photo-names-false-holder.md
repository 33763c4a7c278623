# `studio uses` named a holder of a private style that shared only its photos

clients5/01, found by an independent tester (a model). It is a regression of 9b7705a, and no release had it.

- **Symptom.** A shared and a private style had sketches of the same photo files. After one sketch of the shared style was deleted or retouched, its holder was listed under the private one too.
- **Cause.** Every pair succeeded every absent pair with one equal file, in any style.
- **Fix.** A common sketch links two pairs anywhere. A common photo links them only within one style.
- **Rejected by reasoning.** Linking only a pair that appeared when the other one vanished: the histories have no common order, and a pause separates the imports of two styles.
- **Cost.** A pair whose sketch is edited, and that changes both its path and its style between two imports, again has its earlier mixes only as uncertain. See edited-and-moved.
- **Test.** `TestOnlyACommonSketchLinksPairsOfTwoStyles`.
