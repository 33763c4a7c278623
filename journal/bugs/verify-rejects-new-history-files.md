# `verify` reported violations in history files that begin after a mix

**ID:** load4/01. **Found by** an independent tester (a model). Release 178d49d has it too.

**How it showed.** After a restore or a rotation, the new files gave `missing-record` for each completed mix that the agents listed again. A
mix that continued across the rotation gave `foreign-delta` and `fork`.

**Cause.** The checker assumed that every studio's history is older than every mix.

**Fix.** `mayPrecedeRecording` excuses an absent upload, preview, delivered version or final version on two conditions: the mix was created before
that studio's first record, and no status from after that record shows the mix below the version. All other rules apply, and the summary counts these mixes.

**Rejected by reasoning.** Skipping every mix that is older than the files, which would leave a long mix unchecked. Using the statuses alone, which
would excuse the first delta of every mix.

**Tests.** `internal/lab/checker/rotation_test.go`.

**Cost.** The creation time is the leader's, so `--clock-tolerance` must also cover the nodes. A studio whose first recorded run begins after a
mix's creation is excused up to the version that it first sees. Versions without their deltas are not recomputed.
