# A lost generator that lacked its trainer was no problem

clients5/09, found by an independent tester (a model).

- **How it showed.** The generator of a complete mix of an external model was damaged, and no trainer ran. After 80 s there was no `problem` event, although the weights for a new training expire. d033574 had corrected only the mix's explanation.
- **Cause.** `ListMixProblems` visited only live mixes.
- **Fix.** It also visits the running recoveries, under the same source `trainer/MODEL` and after the same minute.
- **Cost.** Each listing of the problems reads a mix record per model whose recovery lacks a trainer.
- **Test.** `TestMissingTrainerOfALostGeneratorIsAProblemAfterAMinute`.
