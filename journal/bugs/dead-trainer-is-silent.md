# A dead trainer was no problem

clients4/02, found by an independent tester (a model).

**Symptom.** A partner's trainer was killed while a mix needed it. Its owner had no event after 100 s, and `studio status` said `ready`.

**Cause.** Problems covered styles and failing tasks, but not a mix for which no task can start.

**Fix.** A missing trainer is a problem of its model once a mix has needed it for a minute. A differing model, a missing sealing key and a version
that does not verify are problems of their mix after the same time. A model that is not enabled is not: that is the owner's decision, and any
partner could raise it.

**Test.** `TestMissingTrainerOfALiveMixIsAProblemAfterAMinute`, `TestDifferingModelIsAProblemOfItsMix`,
`TestMissingSealingKeyIsAProblemOfItsMix` and `TestInvalidVersionIsAProblemOfItsMix`.

**Cost.** The minute starts again with the agent.
