# A lasting problem hid every later one (clients3/01)

- **Found by** an independent tester (a model).
- **Symptom.** Beside an unused style of 10 pairs, a failing trainer and the studio's removal gave no `problem` event, and
  `studio status` never showed the trainer's error.
- **Cause.** The agent had one problem string: the first that it found. The detector emitted only when that string stopped being empty.
- **Fix.** Problems are a set by source: the session, the data directory, each style and each model. Each has its own events,
  and the status joins all. A failed scan resolves no style's problem. The single problem that an earlier release stored
  passes to the source with the same message.
- **Test.** `TestStatusAndEventsReportEveryProblem`, `TestEachProblemSourceHasItsOwnEvents`, `TestProblemStoredWithoutASourceIsReportedOnce`.
- **Cost.** The optional stored field `ReportedCondition.problems`. `problem_resolved` ends one problem, not all: its message
  names that problem and counts the remaining ones.
