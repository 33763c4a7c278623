# A large external model oscillated (sparse-trunk)

Found by an independent tester (a model). Earlier attempts are in leads-of-the-state-machine.md and open-ink-outlines-and-lag.md.

**How it showed.** Below 0.7 bit per weight, a descent ended up to 4 times as far from its optimum as it began.

**Causes.** A change waits in the residual for many rounds. A trainer that does not see it arrive repeats it, and the trunk overshoots.
Starting from the version plus the residual removes that, but the error then stayed at 0.67 after 60 and after 300 rounds. I took that for slow convergence, and it was a stall:
once the outliers have been sent, the residual's values cluster below one threshold, so that one step exceeds the budget and the next carries nothing.

**Fix.** Below one bit per weight, a round starts from the version plus the residual (`AddDelayedChange`), and a payload below half of the budget is replaced by one of the
largest values (`keepLargestValues`). The payload's format and the coordinator's arithmetic are unchanged, and so is every model with a larger budget.

The table has the final relative error with 4,000 weights, 2 members and 60 rounds. In parentheses, the members' optima differ from their mean by half of its norm.

| Bits per weight | Before | Starting with the residual | Also the largest values | The same after 300 rounds |
|---|---|---|---|---|
| 0.16 | 3.3 (2.6) | 0.67 (0.66) | 0.16 (0.43) | 0.004 (0.32) |
| 0.3 | 2.9 (2.1) | 0.011 (0.32) | 0.008 (0.28) | 0.001 (0.24) |
| 0.5 | 0.61 (0.61) | 0.000 (0.17) | 0.000 (0.17) | 0.000 (0.17) |
| 0.99 | 0.000 (0.10) | 0.000 (0.08) | 0.000 (0.08) | 0.000 (0.07) |

Members that disagree keep an error at every budget, because their deltas never shrink. This is a simulated descent: no real model of that size was trained.

**Cost.** Such a trainer's first weights of a round are no longer exactly the committed version. A round that needs the largest values sorts each tensor and encodes twice.

**Tests.** `TestTrunkApproachesTheOptimumUnderATightBudget`, `TestSparseDeltaCarriesValuesOfOneMagnitude`, `TestRoundUnderATightBudgetStartsWithTheDelayedChange`.
