# `studio style add` of all pairs emitted a false `problem` (clients3/04)

- **Found by** an independent tester (a model).
- **Symptom.** The event said that the data set has 0 distinct sketches, and `problem_resolved` followed 2 s later.
- **Cause.** An empty default style was exempt only while the agent was ready, which it is not during a new style's one-time training.
- **Fix.** It is exempt whenever a named style exists and no live mix needs it. A named style reports its own problem.
- **Test.** `TestEmptyDefaultStyleIsNoProblemWhileANamedStyleIsNotReady`.
- **Cost.** None.
