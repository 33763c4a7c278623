# The leads about the state machine

Independent testers (models) had seen each once or read it in the code.

| Lead | Outcome |
|---|---|
| A late `ClaimInstance` | Real, and fixed. See below. |
| `Enroll` at level 1 drops consent fields | Real for a client that enrolls with named styles or `forbids_private_requests`; `studio join` sends neither. A node now refuses it with `UPGRADE_REQUIRED` before the proposal, as it does `SetSharing`. `TestEnrollmentWithAConsentThatLevel1IgnoresNeedsLevel2`. |
| `SetSharing` and settings visit every live mix | True, and left. See below. |
| Active hours that never overlap | True, and a stated limit. See below. |
| A trunk receives 30% of the change at 0.16 bit per weight | Real, and open as sparse-trunk. See below. |
| Unknown fields in the settings, a late `CreateMix`, a stalled requester's queue | Fixed with the late duplicates and the queue: late-duplicate-applies.md, nested-consent-stops-every-node.md, waiting-mixes-block-queue.md. |

## A late `ClaimInstance`

A node proposes an agent's claim late, after that agent has been restarted. The claim lost against the successor and set the time of a
conflict, so the agent and `cluster status` reported a second agent. If the studio was offline, the ended process became its agent.

A claim now names the agent that its node saw. From level 3, a claim against any other, except a predecessor, has no effect. The node
repeats it if its caller still waits, so a second agent that runs is reported as before, also through a lagging node. That costs it one more
log entry. Ignoring every claim of a known predecessor was rejected: a cloned virtual machine still runs as one.

Tests: `TestLateClaimOfAReplacedAgentHasNoEffect` and `TestClaimOfARunningAgentIsRepeatedIfAnotherClaimOvertakesIt`.

## Commands that visit every live mix

One run, with the store in memory, on a busy host. All mixes include one studio, and 10,000 is one requester's full queue.

| Live mixes | 10,000 | 50,000 |
|---|---|---|
| A tick, for comparison | 4 ms | 24 ms |
| A change of the settings and the next tick | 7 ms | 42 ms |
| `SetSharing` that ends no mix | 3 ms | 19 ms |
| `SetSharing` that ends every mix | 75 ms | 487 ms |

Only the last exceeds two ticks, and it happens once per mix, so it cannot be repeated to stall a node. Ending the mixes in steps would leave
some running after the withdrawal has been confirmed.

## Active hours that never overlap

A round needs its quorum at one time, and an available member stands by until then. The mix is `waiting`, and names the paused member and its
reason. It fails once it has awaited one member for the absence timeout in sum. E5 and C9 promise just that, and docs/studio.md states the limit.
Keeping a round open across both shifts would break the deadline of 2 hours (A4). Test: `TestMixWithDisjointHoursFailsOnlyAtTheAbsenceTimeout`.

## sparse-trunk

At 0.16 bit per weight a payload carries little of its input, and both the member's and the coordinator's residual hold the rest. Nothing
is dropped below the norm bound, but it arrives late. That delay is worse than the lead said: a trainer that does not see its change arrive
repeats it, and the trunk overshoots.

The table has two members, 20,000 normally distributed weights and 120 rounds. "Constant" repeats one change, and gives the share that has arrived
after 30 and 120 rounds. "Descent" moves a fifth of the way to an optimum in each round, and gives the final distance relative to the initial one.
The attempted fix keeps only 80%, or none, of the member's residual from round to round.

| Bits per weight | Constant | Descent | 80%: constant | 80%: descent | None: constant | None: descent |
|---|---|---|---|---|---|---|
| 0.16 | 0.28, 0.65 | 4.4 | 0.18, 0.19 | 0.76 | 0.11, 0.11 | 0.93 |
| 0.3 | 0.54, 0.87 | 5.4 | 0.35, 0.37 | 0.00 | 0.21, 0.21 | 0.79 |
| 0.5 | 0.80, 0.94 | 0.52 | 0.50, 0.53 | 0.00 | 0.33, 0.34 | 0.73 |
| 0.7 | 0.88, 0.97 | 0.00 | 0.64, 0.66 | 0.00 | 0.47, 0.47 | 0.44 |
| 1 | 0.94, 0.99 | 0.00 | 0.79, 0.81 | 0.00 | 0.59, 0.59 | 0.40 |

A decaying residual ends the overshoot, but then the quantization error accumulates without a bound, which J5 forbids, and at 0.16 bit the descent
still stalls. It was not kept. Training from the base plus the member's residual would give members different weights (C6). Refusing such models
would lower the documented limit from 25 million weights per phase to about 4.5 million, although a trainer with smaller steps overshoots less.

The default budget gives 0.7 bit to 4.5 million weights, so only larger external models and small budgets are affected. No real model was trained at
these rates. `TestTrunkApproachesTheOptimumUnderATightBudget` is the expected failure.
