# Commands and trainers failed beside an out-of-sync standby

standby/20 and a later find, found by an independent tester (a model).

- **How it showed.** `mix list` failed although the agent returned 3 s later, and a Python trainer exited.
- **Cause.** Nothing repeated `AGENT_OFF`, and its status was `failed_precondition`.
- **Fix.** A command repeats it for `--agent-timeout`, unless it can store its restriction in the home. The executors' procedures answer
  `unavailable`, so every trainer waits without a change.
- **Cost.** The advice to promote comes 15 s later.
- **Tests.** `TestWriteWaitsForAnAgentThatIsOff`, `TestAgentThatIsOffIsUnavailableToATrainer`.
