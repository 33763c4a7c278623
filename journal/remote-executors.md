# Remote executors

## Problem

Two kinds of process run an agent's tasks: workers on the LAN, and external trainers in any language. Both can die or stall in the
middle of a task, and that must cost only the task. The scheduler had a fixed number of identical slots.

## Protocol

| Option | Outcome |
|---|---|
| One bidirectional stream per executor | Not built. It needs HTTP/2, which Python's standard library lacks. |
| Sessions: attach, with a slot count and an expiry | Not built. The agent's count of slots can then disagree with what the executor is able to take. |
| Three unary calls, and no session (chosen) | A slot exists exactly while an `AcquireTask` call waits or a lease is open. |

The scheduler adds and removes a slot with each of those events, so it dispatches a job at the moment when an executor can take it, and the
most urgent job wins. Each external model has its own pool of slots, so a mix without a trainer blocks nothing else. Its
jobs are also left out of the backlog, or they would make the studio skip rounds of other models.

`RenewLease` waits for up to a second instead of returning at once. That one open call delivers a cancellation immediately and, when
it is aborted, shows that the executor has died.

A heartbeat proves only that the process runs. A fixed timeout per task would have to allow hours for a full-size generator. So the timeout
restarts whenever the reported fraction grows.

## A worker killed before its first heartbeat

Wrong guess: the open heartbeat would detect practically every kill, because the gap before it is one round trip. The first simulation
killed 27 of 90 workers in `small.json`. Three leases were lost, and two of them waited for the heartbeat timeout of 10 seconds. The
p99 was 18.8 s, against 7.0 s without workers. Kills are triggered by committed rounds, which is also when tasks are leased, and a process that has been killed
keeps its sockets for a moment.

A worker's lease now also ends with its TCP connection. In two later runs with 600 workers, all 13 and all 2 lost leases were detected that way. A
trainer makes each call on a new connection, so it keeps the gap: 10 seconds, against rounds of minutes.

## Where a task runs again

On any free slot was the obvious rule. But a task has three attempts, so three workers with a faulty build, or one that fails fast, would make the
studio leave the mix. A lost or failed worker task now runs again in the agent's own slots, of which there is always one, and so does each later attempt.
[One-time training](onboarding-on-workers.md) goes only to a worker that the owner trusts with real sketches.

An external model has no such fallback. Its task is leased again, up to 3 times per attempt, because the task may be what ends the trainers.

## Identity

A small authority per studio would be a root that browsers are asked to trust for every name. The agent has one self-signed certificate that cannot
sign others, and workers pin its key. A worker's token derives its key, as an invitation does, so a worker enrolls nothing and stores nothing. The price is that the
token stays a secret for as long as the worker exists. An unknown key passes the handshake and is refused by the handler, because a TLS alert cannot say "revoked".

## 600 workers

40 studios with 15 workers each, 300 mixes, and 60 workers killed. The host was shared, with a load average of 40 to 140 on 32 vCPUs, so the durations
say little and were not compared with runs without workers.

| Built-in plan | Mixes complete | Rounds refused | Violations | Worker tasks completed, lost | p99 | Memory per worker |
|---|---|---|---|---|---|---|
| 12 rounds, a peak scenario of seed 7 | 300 | 0 | 0 | 11,997, 13 | 49.9 s | 25 MB (proportional set size) |
| 5 rounds, the first scenario again | 300 | 0 | 0 | 5,082, 12 | 12.7 s | not measured |
| 5 rounds, `scenarios/peak.json` | 300 | 0 | 0 | 5,499, 2 | 3.9 s | not measured |

Most workers are idle at any moment, since they share fewer slots, so most kills hit no task. A generator on a worker cannot be preempted by a round.
