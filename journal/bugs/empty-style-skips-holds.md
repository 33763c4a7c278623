# An empty shared style admitted its first pairs (sharing/06)

- **Found by** an independent tester (a model).
- **Symptom.** A partner drew the mark of a new directory, despite `--hold-additions` or the delay of an hour.
- **Cause.** No pair was an addition until the style had had a sketch.
- **Fix.** Only the pairs of the studio's first scan are no additions.
- **Cost.** An archive that is copied after the join is judged like any addition.
- **Test.** `TestFirstPairsOfAnEmptyStyleAreAdditions`.
