# The round trips of a request

## Problem

The limit counts one round trip per mix, and studios have up to 200 ms. I traced `mix create --wait` at 200 ms and 4 Mbit/s, with real photos, for a mix of two kept styles.
It took 1.2 to 1.3 s, of which about 0.05 s were arithmetic. Earlier notes counted three round trips, because they stopped the clock at the durable generator. The command had five.

| Step | Before | Now |
|---|---|---|
| The command's start, and its calls of the agent | About 30 ms | The same, with one call less |
| The catalogue, for the plan | 1 round trip, or 2 behind another refresh | Within `StartMix` |
| `CreateMix`, with the version's 20 KB in the session | 1 round trip and 40 ms | `StartMix` |
| `GetDeposit`, also for a kept style | 1 round trip, and 54 ms per new style | The bytes alone, in the same call |
| The generator's file and its record | 2 syncs, 10 to 20 ms on a loaded disk | The same |
| `CompleteMix` | 1 round trip | The same |
| The catalogue again, to mark the last view as outdated | 1 round trip, or 2 | During the training |

No timer is on the path: a watcher's delay of 100 ms ends with the mix. Two round trips remain. The completion checks the consent and promises a durable generator, so it can precede neither
the training nor the sync. `simulate` now stops its clock when the agent shows the generator. In 2f407166 that was the durable time, so its figures stay comparable.

## Options

Only the chosen ones were built.

| Round trip | Option | Outcome |
|---|---|---|
| Catalogue | Plan with expired entries, or keep all of them current | The first picks a wrong model. The second grows with the consortium. |
| | Create the mix, and plan again after a refusal | The coordinator refuses no smaller image size, and a restricted partner would cost three round trips. |
| | **Plan as if no entry restricted anything. The node checks that, and otherwise returns the entries.** | A restricted partner costs the two round trips of before. Apply is unchanged. |
| Deposits | Verify a kept style while its confirmation is in flight | A verification is shorter than the round trip, and a new style still needs its bytes. |
| | Send `GetDeposit` beside `CreateMix`, with the mix's ID | The node would need waiters and a timeout for a mix that does not exist yet. |
| | All deposits in one response | The first training would wait for the last deposit. |
| | **A stream, for which the agent guesses the held deposit and the origin** | Each answer is the same command and read as `GetDeposit`. After a wrong guess or a refusal, the agent makes that call. |
| Last view | Send it without the catalogue | `--wait` would no longer say that a mix is outdated. |
| | **Fetch the entries once the version has fixed the revisions** | They serve for a minute. A pair that is added between that read and the completion shows only in the next view. |

## Results

The command at 200 ms, three runs with old and new at the same time on a loaded host. Every history verified.

| Mix, s | Before | After |
|---|---|---|
| Two new styles on two slots, as the agent's first | 1.79, 1.58, 1.60 | 1.03, 0.96, 1.02 |
| One new style | 1.33, 1.59, 1.35 | 0.70, 0.85, 0.72 |
| Two kept styles | 1.29, 1.30, 1.22 | 0.68, 0.68, 0.57 |
| The same again | 1.21, 1.28, 1.19 | 0.60, 0.62, 0.61 |

In the traces, each of the three changes removes its one round trip. `simulate` with real photos, in three alternating runs on 32 idle vCPUs of an EPYC, with the new clock on both sides.
All mixes completed, none was marked poor, and every history verified. No sketch was scored, because no arithmetic has changed.

| Load | p50 before, s | After | p99 before, s | After |
|---|---|---|---|---|
| `peak.json` | 1.33, 1.42, 1.45 | 0.92, 0.92, 0.88 | 6.34, 7.06, 6.87 | 7.11, 6.77, 6.76 |
| `peak-leader-crash.json` | 1.43, 1.44, 1.38 | 0.98, 0.88, 0.95 | 7.09, 7.08, 6.82 | 7.62, 6.67, 7.48 |
| 3,000 mixes, which saturate this host | 25.1, 25.9, 23.6 | 22.6, 20.4, 23.7 | 47.3, 49.7, 47.3 | 45.8, 41.7, 45.3 |

**The peak's p99 has not moved.** Its laptop computes for all but 0.3 to 0.5 s of its 14 s, so a mix that reaches the queue sooner only waits there longer. The slowest 1% are queued for 6.1 to 7.4 s,
and wait 0.1 s for the coordinator.

## The order of a laptop's tasks

A model ran the laptops of generated scenarios without preemption, with 0.30 s for a new style and 0.05 s for a kept one. The means are over 20 seeds for 300 mixes, and 3 for the others.
Each cell has the p99 and the longest mix, in seconds.

| A task's deadline is its mix's request time plus | 300 mixes | 120 studios | 3,000 mixes |
|---|---|---|---|
| Twice its own duration (as built) | 2.45; 2.97 | 3.03; 4.27 | 13.1; 14.4 |
| Nothing | 2.46; 2.97 | 3.02; 4.27 | 13.1; 14.3 |
| Half of the mix's remaining work | 2.43; 2.98 | 2.94; 4.27 | 13.1; 14.3 |
| 4 times that work | 2.50; 3.34 | 3.11; 4.66 | 12.9; 14.8 |
| 6 times that work, with a shared training divided among its mixes | 2.52; 3.40 | 3.03; 4.99 | 12.8; 15.3 |
| No deadline: the least remaining work first | 2.51; 3.58 | 3.12; 5.61 | 16.9; 22.7 |

The best gains 3%, as in [the earlier comparison](peak-with-deposits.md#the-gap-to-the-bound-on-one-machine), so the order and [the designers' shares](scheduling.md#designers-of-one-studio) stay.

## Failover

At 200 ms, a killed leader was replaced in 20 ms. Its studios had a new session 0.65 s after their connection ended: two round trips of handshake, and one for the repeated call. I found no backoff
and no serial dial. A spare connection would save the handshake for twice the idle connections, and was not built.

A paused node is left after 1.5 s plus two round trips, and the handshake used to follow. It now runs during those round trips, and a late byte discards it. From the
detection to the new session took 0.65 s before, in one trace, and 0.21 and 0.23 s after. The timeout is unchanged.

## What stands in the way

| Obstacle | Measurement | Remedy |
|---|---|---|
| A laptop's arithmetic | With 3,000 mixes, the last one trains 38 styles and verifies 235, and its slot is idle for 0.3 to 0.4 s. | Fewer operations, or workers |
| The agent's own work | About 17 ms of CPU per mix beside 37 ms of tasks, in a burst of 200 mixes of two kept styles. It needs no slot, and its largest part, the local API, has about a seventh. | None was tried. |
| The version's bytes | 20 of the 22 KB that such a mix downloads. The busiest requester of 3,000 mixes needs 4 MB, which is 8 s at 4 Mbit/s and less than its laptop computes. | Computing the mean from the deposits would help only below an estimated 2 Mbit/s. It would also delay the first training until the last deposit, and was not built. |

## Wrong guesses

- I expected the saved round trips to show in the p99.
- I expected a leader's crash to fail the proposals on the other nodes, and so their connections. The replica repeats them itself.
