# The first event after a rebuild deleted all earlier ones

review2-agent/05, a regression of d97bff7, found by an independent tester (a model).

**Symptom.** After one damaged byte had caused a rebuild of the store, the next event removed the intact ones.

**Cause.** The sequence number jumps after a rebuild, and the log kept the last 1,000 numbers.

**Fix.** It keeps the last 1,000 events.

**Test.** `TestGapInTheSequenceNumbersPrunesNoEvent`.
