# A shortened training lost marks and hatches (sketches/03, sketches/04)

Found by an independent tester (a model).

**How it showed.** A named style drew smudges for its buttons if another style was shared, and an update drew gray noise for an added hatch.

**Cause.** Both continued from another teacher for a fraction of the steps, and kept the result whatever it was.

**Fix.** Color styles ignore parents, an update is shortened only for mostly the same sketches, and a poor shortened result leads to the full training.
See [shortened-trainings.md](../shortened-trainings.md).

**Cost.** A further color style takes about twice the CPU time. An update that an earlier release got wrong stays until the style's pairs change.

**Tests.** `TestColorStyleWithNewSketchesIsTrainedAsAFirstOne`, `TestUpdateIsShortenedOnlyForMostlyTheSameSketches`, `TestPoorShortenedTrainingIsReplacedByAFullOne`,
`TestModelThatIgnoresParentsTrainsAStoredChildAgainAlone`.
