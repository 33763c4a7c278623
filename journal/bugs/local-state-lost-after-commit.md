# A crash lost the `local_state` of a committed round (connectors/02)

- **Found by** an independent tester (a model).
- **Symptom.** After a SIGKILL within 2 s of a trainer's result, the next task had the state of an earlier round, or none.
- **Cause.** The delta was synced before its upload, but the state was written by a loop every 2 s.
- **Fix.** The state is written just before the delta, so the upload's one sync covers both. Only a built-in model's rounds of less than
  2 s of CPU time still leave it to the loop; an older state costs them those few steps.
- **Test.** `TestExternalStateOfACommittedRoundSurvivesACrash`.
- **Cost.** Each upload of an external model waits for its state to reach the disk.
