# A mix of a retired model showed no committed round

operator10/01, found by an independent tester (a model).

- **How it showed.** After the upgrade from 1dd2685, a complete mix had "0 committed of 0 planned, 5 more for late members".
- **Cause.** Without the model's layout, `planned_round_count` was 0, and `mix status` capped the committed rounds at that count.
- **Fix.** The retired models have their plan of 5 rounds. For a model that is not enabled, `mix status` omits the plan.
- **Limit.** `planned_round_count` stays 0 for such a model, because the agent has no copy of it.
- **Tests.** `TestRoundCountsOmitAnUnknownPlan`, and `TestBackupsRestore`, which now compares the count with that of the fixture's release.
