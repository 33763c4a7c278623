# Mixes hung after a recovery with lost writes (review-replica/04)

An independent tester (a model) found it. 178d49d has it too.

- **Symptom.** The cluster expected round 13, the agents were at round 105, and the mix stayed `running`.
- **Cause.** Agents ignore versions older than theirs, and nothing ended a mix that was rolled back.
- **Fix.** `handleRollback` fails the unfinished mixes, as a restore does.
- **Test.** `TestOnlyARecoveryThatMayHaveLostWritesEndsTheHistory`.
- **Cost.** They fail after every recovery that warns, even if it has lost nothing, because no survivor can tell.
