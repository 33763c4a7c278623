# An aborted task restarted the count of a trainer's failures

W6. Found by an independent tester (a model).

- **Symptom.** A trainer that failed in every round was reported late, because each closing round reset the count. Tests had been
  changed to avoid that.
- **Cause.** The count was a local variable of one task.
- **Fix.** The engine counts per mix and kind of task, until a success.
- **Test.** `TestAbortedTaskPassesItsFailuresToTheNextOneOfItsMix`.
- **Cost.** None.
