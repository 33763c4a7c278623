# A paused studio kept starting per-member rounds

connectors/14. Found by an independent tester (a model).

- **Symptom.** After `studio pause`, the trainer got nine more tasks and the head was uploaded.
- **Cause.** All rounds of a head ran under one grant of the scheduler. A task whose trainer had died also kept its grant, and
  started during a pause.
- **Fix.** Before each lease, and each second while it is queued, the job returns to the scheduler if training is suspended or no
  trainer is attached. It continues with the same round.
- **Test.** `TestPauseStopsAHeadBetweenItsRounds`.
- **Cost.** None.
