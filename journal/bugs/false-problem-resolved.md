# `problem_resolved` was emitted while the problem lasted

clients4/01 and clients4/07, found by an independent tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A trainer failed in every task. Each round that closed without it gave `problem_resolved` and `problem`, and `studio status` often had no error. | An aborted task took its error with it. | The error stays with its mix until a task of that mix succeeds, or the mix needs no more training. |
| A restart resolved that problem. | The new process had not run a task yet. | A model that a live mix needs is unknown until one of its tasks succeeds. |
| A style had too few pairs. Adding one, or a restart during a pause, resolved its problem. | A style that awaits its import has no problem text. | It is unknown until its import and first one-time training have ended, as are all styles before a restart's first scan. |

All three read "not known yet" as "no problem". A source can now be unknown: it starts no problem and ends none.

**Rejected.** Keeping the aborted task's error in `ExplainDelay` too: that pauses the mix, and a failed preview has no later task that would end the pause.

**Tests.** `TestAbortedTaskIsAProblemUntilItsMixSucceedsOrEnds`, `TestProblemOfAStyleIsUnknownWhileItsImportIsPending` and
`TestUnknownSourceKeepsItsProblemAcrossARestart`.

**Cost.** `problem_resolved` comes later: with the first success, or after the style's one-time training. `studio status` does not list an unknown source.
