# The promise 5 audit could not explain a merged update

flaky/01, found by an acceptance run.

**Symptom.** The `partial` case failed on a loaded host, with `merged_update` and its digest as unexplained values.

**Cause.** If the veto came after the last averaged round, the failing member had missed every round, so that version had a merged
update. The audit never derived one.

**Fix.** The audit recomputes the merged update from the derived weights, and exempts no field. The new case `merged` always
vetoes after that round, and requires that the audit has met the field.

**Test.** `TestPromise5CoordinatorGetsOnlyFieldsDeltasAndSealedHeads/merged`, which fails without the recomputation.
