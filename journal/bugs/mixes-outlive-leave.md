# Mixes were live again after `studio leave` and a crash

power/05. Found by an independent tester (a model).

- **Symptom.** After a SIGKILL within 10 s of the command, a failed mix was `waiting` again, and could be neither cancelled nor
  deleted.
- **Cause.** The final records were not synced, and the agent ignored the coordinator's answer that the studio had left.
- **Fix.** `EndLiveMixes` syncs the store, and also runs when the session is refused because the studio has left or was removed.
- **Test.** `TestLeavingEndsMixesDurably`, `TestAgentEndsItsMixesWhenItLearnsThatTheStudioHasLeft`.
- **Cost.** One fsync.
