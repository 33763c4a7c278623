# A mix whose heads could not fit its budget never ended

agent/16 = connectors/03. Found by an independent tester (a model).

**How it showed.** A small `--budget-bytes`, or a head of 2 million weights, was accepted. After all averaged rounds, each member
retrained its head without end.

**Cause.** Admission assumed 1/8 bit per weight for every phase. A head needs about 2 bits per weight, and its sealing.

**Fix.** From feature level 3, a sealed mix is refused unless its budget has 2 bits per weight of the head. The encoder may raise
the step to 1.9 times the RMS, at which values of any distribution fit that. Registration still accepts such a model, because a
mix without a `head_key` can use it.

**Test.** `TestEveryHeadFitsAnAdmittedBudget`, `TestHeadAboveTheLargestBudgetIsRefused`, `TestSealedMixNeedsABudgetForItsHeads`.

**Cost.** A head has at most about 1.58 million weights, where about 1.7 million sometimes fitted. A mix that is already stuck
below about 1.3 bits per weight must be cancelled.
