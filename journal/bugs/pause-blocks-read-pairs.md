# A pause blocked a running task in `read_pairs()`

Found by an independent tester (a model).

**How it showed.** The task lost its lease, and a trainer that draws between tasks stopped drawing.

**Cause.** Each page of pairs needs a slot, and a suspended scheduler granted none.

**Fix.** A suspension does not apply to the reading of pairs.

**Cost.** The agent may decode pairs for a trainer during a pause.

**Tests.** `TestRunningTaskReadsItsPairsDuringAPause`.
