# Scheduling across mixes

## Problem

At peak a studio is in up to 110 cohorts, and the busiest laptop or uplink sets p99. The first policy (rounds before generators, oldest mix
first, skips by queued work) had never been compared with another. A run with 390 KB deltas takes 20 to 30 minutes, so policies were
compared on `internal/sim/policymodel`: the real state machine and the real scheduler, with modelled links and tasks, about a second per run.
Commit `9e05641` holds every variant.

`peak.json` and the seeds below are those of an earlier scenario generator. Seeds 101 to 108 were used for tuning, and 201 to 204 for reporting.
"Zen 5" is a host with AVX-512 that ran other jobs, and "Zen 3" an otherwise idle one with AVX2. Each has 32 vCPUs.

## Policies on the model

Mean p99 in seconds over 8 seeds. The busiest laptop needs 70% (light), 170% (medium) or 370% (heavy) of the request window. Heavy resembles
the baseline's training. Large is 12 rounds of 390 KB. Differences under about 2% change sign between neighboring settings.

| Order, with the first skip rule | Heavy | Light | Large |
|---|---|---|---|
| Rounds first, then oldest mix (the first policy) | 34.5 | 3.07 | 1,125 |
| The same without skips | 65.8 | 5.50 | 4,150 |
| Oldest mix first, generators included | 39.2 | 3.53 | 1,125 |
| Earliest round deadline (first in, first out) | 41.2 | 3.43 | 1,273 |
| Most remaining rounds first | 35.1 | 3.03 | 1,280 |

Each row below adds one change to the row above. All four were kept.

| Change | Heavy | Medium | Light | Large |
|---|---|---|---|---|
| The first policy | 34.5 | 10.45 | 3.07 | 1,125 |
| The backlog includes later work that no other member can do | 33.2 | 10.27 | 3.17 | 1,094 |
| Train in an idle slot while the skip request is unanswered | 33.1 | 10.13 | 2.90 | |
| Deadlines: 200 ms earlier per remaining round, a generator later by twice its duration | 32.8 | 9.63 | 2.84 | |
| Rounds preempt generators | 31.7 | 9.54 | 2.64 | 1,089 |

What failed:

| Attempt | Result | Cause |
|---|---|---|
| Deadlines with generators at the request time | Heavy 37.5 | A generator serves one mix, and delays dozens of rounds that other studios wait for. |
| Preemption with rounds always first | Light 4.83 | A laptop's generators then run only in the gaps. |
| Bottleneck-aware order: earlier by 0.5, 1 or 2 times the largest backlog in the cohort | Heavy 38.5 to 38.9 against 37.5; light 2.83 to 2.99 against 2.90; large (0.01 and 0.1 times) 1,112 and 1,125 against 1,094 | The bottleneck already has a queue, so serving it sooner gains nothing. It would also have needed a new protocol field. |
| Skippable future rounds in the backlog, at 50% or at the measured participation | Large 1,112 and 1,093 against 1,094 | No better than counting none. |
| Train at full priority while the skip is unanswered | Heavy 34.4 against 32.9 | The bottleneck spends its slot on rounds that it then skips. |
| Shortest generator first; fewest remaining rounds first | Within 1%; heavy 34.4 against 33.1 | |

## On real processes

With the same training method, on Zen 3, three alternating runs each:

| Seed | p99, first policy | p99, new policy | p50, first policy | p50, new policy |
|---|---|---|---|---|
| 101 | 9.12, 8.61, 8.50 s | 7.36, 7.35, 7.41 s | 2.16 to 2.36 s | 1.93 to 2.00 s |
| 102 | 8.10, 8.45, 8.18 s | 6.20, 6.70, 5.94 s | 2.38 to 2.52 s | 2.03 to 2.10 s |

`peak.json` with synthetic deltas, one run each on Zen 5. The bound is 944 s with 390 KB and 160 s with 40 KB.

| Version | p99, 390 KB | p50, 390 KB | p99, 40 KB | p50, 40 KB |
|---|---|---|---|---|
| The first policy | 1,876 s | 631 s | | |
| The new policy | 1,149 s | 645 s | 222 s | 111 s |
| A second connection for downloads, and needed versions first | 991 s | 602 s | 166 s | 88 s |
| 160 KB of medium-sized uploads in flight instead of two uploads | Does not apply | | 167 s | 72 s |

The model was wrong three times, each time where it had simplified a link.

1. **It gave the first policy 1.11 times the bound, and the real run took 2.0 times.** The busiest studio joined 292 rounds that others could have
   done. Its downlink was saturated, and a round entered the backlog only once its version had arrived, which probably made it look less busy than
   its partners. So the forecast, worth 3% on the model, was worth most of 39%.
2. **It hid a regression.** With 8 KB deltas, p99 went from 24 s to 71 s on real processes. An idle slot trained each delta at once, and it left before
   the skip was answered, so the busiest uplink skipped nothing. The model let small messages pass each other. Corrected, it showed 87.7 s, and 17.6 s with the fix:
   a speculative delta needs a nearly idle uplink, and small uploads have a window. The window alone accounts for 18.6 to 17.7 s.
3. **It had no flow control.** On one HTTP/2 connection, acknowledgements and window updates waited 1.7 to 1.9 s behind downloads. The busiest studio sent 26 deltas
   per 100 s on a link that carries 32. With downloads on their own connection it sent 31 to 32. The order of downloads was changed in the same step; the model
   credits it with 2.6%.

The busiest studio's downlink is now the limit: it receives all 11 updates of each mix, also those of rounds that it skips. A checkpoint of their sum would be
smaller. That was not built, because it needs a node to build checkpoints on demand.

## Work shared between mixes

A profile of a peak run showed a fifth of the training time in computing the regions of a batch, which depend on the photos alone. They are now kept with the
data set, for 29 MB per agent, with bit-identical results. Microseconds per step in three alternating runs on Zen 5:

| Step | Before | After |
|---|---|---|
| Head | 452, 435, 408 | 245, 195, 193 |
| Style | 527, 862, 673 | 560, 406, 405 |
| Adversarial | 1,493, 1,374, 1,279 | 1,285, 1,387, 926 |

A head itself cannot be shared, because it depends on the mix's own trunk and projection.

## The lower bound

`total_s` bounds the end of the last mix, not p99. Once training was cheap, p99 fell to half of it, and "within 1.5 times the bound" held for any policy.
`p99_s` is a true bound on p99, and a test checks it against the model. It is tight when one resource is saturated throughout (1.11 times with 390 KB) or
none is (1.3 to 1.6 times on Zen 5). It is loose in between (2.4 to 2.8 times on Zen 3): it takes the larger of queueing and the critical path where a real mix
suffers both, and it allows the three most expensive mixes to starve.

## Wrong guesses

- **The nodes' CPU time is idle spinning.** In a profile of all processes with 500-byte deltas, 46% of the samples were in system calls and 23% in the Go scheduler:
  thread wake-ups for single small messages. fsync had 6%, and applying commands 5%. The nodes' time fell from 20 to 7 CPU-seconds with the number
  of uploads. With no training at all, p99 was 2.92 s against a critical path of 2.65 s, so all of this costs about 10%. Nothing was changed.
- **`dataset check` collects garbage too often.** With `GOGC=400` it took 1.8 to 3.5 s instead of 1.3 to 1.8 s on 20,000 pairs, because page faults cost more than the collections.
- **An idle host is the faster one.** Zen 3 needs 2.1 to 2.5 times the CPU time of Zen 5 for the same run, so the figures name the processor.

## Fair shares

Deadline order let one requester's backlog delay every later mix of a partner. Strict fair queuing would fix that, but it slows the
busiest requester's mixes, which set p99. So deadlines decide until one requester has used a resource more than a waiting one by a
tolerance. Usage decays with a half-life of 10 s. Imports, one-time training and recovery are accounts too, so they neither starve
nor block the mixes.

Mean p99 in seconds on the model, with sealed heads, 4 seeds, and assumed costs like those of the three GAN sizes:

| Policy | 16 | 32 | 128 |
|---|---|---|---|
| Deadlines only | 5.08 | 33.8 | 374 |
| Tolerance 0, half-life 20 s | 6.14 | 35.3 | 379 |
| Tolerance 1 s | 5.44 | 35.2 | 379 |
| Tolerance 2 s | 5.27 | 34.8 | 374 |
| The same, never skipping a round | 8.61 | 37.8 | 382 |
| Tolerance 2 s, half-life 10 s, and the window below (kept) | 5.27 | 34.5 | 373 |

The kept policy is at 2.0, 1.41 and 1.07 times the bound. No other constant helped: 0 to 2 s per remaining round, an allowance in
proportion to a round's cost, generator delays of 0 to 12 and skip thresholds of 0.08 to 1 s gained at most 1% and lost up to 6%.

On real processes, with one run each on a heavily loaded host, and a partner that has one slot and 1 Mbit/s:

| Short mix | Idle | Behind the backlog | The backlog ends after |
|---|---|---|---|
| 80 KB deltas behind 12 such mixes, on 1dd2685 | 11.9 s | 99, 65 s | 99 s |
| The same with fair shares, interleaved uploads and fair downloads | 11.3 s | 22, 19 s | 113 s |
| 16-pixel GAN behind 300 mixes, fair order alone | 0.8 s | 5.5, 5.5, 5.6 s | 44 s |
| The same with a window per requester | 0.9 s | 1.3, 2.4, 2.8 s | 51 s |

The wrong guess was that order suffices. Each round of the short mix still waited behind 64 KB of the backlog's small uploads. Now a
requester that exceeds its share keeps only one round trip of bytes in flight while another requester's mix is running.

## The own mixes' share

From six requesters on, a studio's own mix waited for a whole backlog of 300 mixes: 51 s instead of 0.6. Decay caps the total usage at
14.4 s, so no single account exceeded the tolerance. The own mixes are now weighed against the sum of all other accounts, onboarding included.

| Policy, p99 on the model with 5 seeds | 16 | 32 | 128 |
|---|---|---|---|
| Before | 4.59 | 15.8 | 125 |
| Half for the own mixes, with a tolerance of 2 s both ways | 4.55 | 15.4 | 140 |
| Half, and first while below it | 4.59 | 16.3 | 143 |
| Half, and first until 2 s above it | 5.75 | 17.3 | 146 |
| A third, first while below it (kept) | 4.53 | 15.3 | 133 |
| A quarter | 4.51 | 15.4 | 128 |

A quarter is too close to the limit of 5 times the idle time for a long mix. The cost falls only on live rounds. On real processes with 15
requesters, one run each:

| Change | Own mix, 0.6 to 0.7 s alone | The backlog ends after |
|---|---|---|
| The share, and a window of 8 KB for all others while an own mix runs | 5.3 to 5.6 s | 52 s |
| That window is one round trip, and two whenever others keep the link busy | 1.2 s | 57 s |

Again order did not suffice: the request itself took 2.5 s behind 64 KB of uploads before any mix ran, and each acknowledgement waited on the
downlink. Own mixes also get a download slot at once. With an external model behind 45 mixes, the own one took 4.6 s against 2.4 when the
trainer was the limit, and 17.8 against 9.2 when the link was.

## Designers of one studio

A studio ran its own mixes in order, so one designer's 200 requests delayed every later mix. Three rules now apply:

- The coordinator starts the queued mix of the designer with the fewest started ones. It never exceeds the studio's limit, which invented names could evade.
- In the scheduler, a designer with more than 10 scheduled mixes waits while that designer's usage exceeds another waiting one's by the tolerance.
- A partner's training that another designer's mix awaits no longer counts as its first requester's.

Real processes at 32 pixels, with one slot on one core of a loaded host. One account requests 200 mixes of 3 among 30 styles within 9 s, and then
a colleague requests the three styles that the backlog reaches last. Before and after alternated.

| Rules | The colleague's mix, s | The backlog ends after, s |
|---|---|---|
| None | 14.1, 13.6, 12.8 | 22.6, 21.7, 20.7 |
| Only the first | 12.4 | 21.6 |
| All but the first | 4.9 | 21.4 |
| All but the third | 4.3 | 22.3 |
| All (kept) | 1.1, 1.0, 1.0 | 22.0, 21.5, 21.0 |

Usage alone was rejected without a run: it would interleave 15 designers' single mixes, so that all end late. The threshold of 10 was not tuned. Partners
still serve one studio's live rounds in order. At 16 pixels the same burst left no backlog.

## With the faster GAN

On the model with the measured costs, 10 seeds, p99 is 4.77 s at 16 pixels and 15.8 s at 32. The order has little left to give. No fair
shares, 0.5 or 1 s per remaining round, generators or heads postponed by up to 30 s, heads that preempt generators, larger cohorts first and a
smaller upload window each gained at most 2%, and lost up to 19%.

Previews had a fair share of the slots: at 32 pixels, 112 of 412 generator tasks were previews. They now get only idle slots and an idle uplink.

With five color mixes on three studios, a backlog of 250 ms made some members skip every round, which saves a few seconds and costs detail.
A studio now skips only if its backlog also exceeds the rounds of 8 mixes. On 5 seeds that changed p99 by -2%, 0% and +1% at the three sizes.

The bound now gives each stage its earliest start, and lets the studios share the three mixes that p99 omits. The model is at 1.5, 1.8
and 1.1 times it. It still assumes that a quorum can be split fractionally, and it does not add a mix's waits at different studios.
