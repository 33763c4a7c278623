# A second recovery from an older survivor reuses the first one's mix numbers

review-fifth/01, found by an independent tester (a model).

**Symptom.** Both recoveries began at 5010001. `mix create` failed, and agents that held the earlier mix of that number exited
once.

**Cause.** The range follows from the survivor's own last number, which is the same in both. The home knows of the first recovery,
but the state machine does not.

**Fix.** None yet. The epoch of a term follows from the time, so it cannot select a small ascending range. The recovery's plan
would have to carry the home's highest number into the log, which was not attempted.

**Test.** `TestKnownBugSecondRecoveryFromAnOlderSurvivorReusesMixNumbers`, an expected failure.
