# A lost generator was said to be in training although its style was gone

designer4/02, found by an independent tester (a model).

**Symptom.** A mix's generator was damaged, and one of its own styles had been removed. The mix said "the agent is training it again" forever.

**Cause.** The explanation knew only the permanent errors in the record, not the inputs for which the training waits.

**Fix.** It names a style without usable pairs, a model that is not enabled, a missing trainer, a failing training and the owner's pause.

**Rejected.** Storing a permanent error: the style may be on a share that returns, and the generator is then trained without a further step.

**Test.** `TestLostGeneratorOfARemovedStyleSaysSoUntilThePairsReturn`. **Cost.** None.
