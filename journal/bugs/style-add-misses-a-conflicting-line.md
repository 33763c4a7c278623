# `style add` moved conflicting pairs into a shared style

review6-files/04, found by an independent tester (a model). It is a remainder of b79defa.

- **Symptom.** Two shared styles had 79 pairs in conflict. `style add secret client`, of their parent directory, took only one of the two lines, so the other style got those pairs. A path whose pairs all conflict was refused as matching no pair.
- **Cause.** `listPaths` omitted the pairs of conflicts and of definitions with an invalid name, so a line with no other pair was not resolved.
- **Fix.** It lists them too.
- **Failed attempt.** That change alone let the new style take the single photos of such a private definition without a hold, because `DefineNewStyle` looked for them under the definition's name. It now looks among all scanned pairs.
- **Cost.** One pass over all pairs per private definition that loses a line.
- **Tests.** `TestNewDefinitionSeesLinesWhosePairsAllConflict`, `TestNewStyleHoldsPhotosOfConflictingOrInvalidDefinitions`.
