# A standby without `--hook` discarded the hook's pending events

- **Found by** an independent tester (a model).
- **Symptom.** An event whose hook had failed was never delivered after a takeover and its reversal.
- **Cause.** An empty command disabled the replicated state of the other home's hook.
- **Fix.** The state names its home, and only that home disables it. A successor without a hook keeps the events, and logs that they wait.
- **Cost.** Events are not pruned while they wait.
- **Tests.** `TestOnlyItsOwnHomeDisablesAHook`.
