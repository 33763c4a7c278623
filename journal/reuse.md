# The requester of a mix of deposits, and its reuse

## Problem

With deposits only the requester trains. In `peak.json`, the busiest one-slot laptop needs 34 partners' styles for 10 mixes, of which 25 differ.
A generator is shaped by every deposit in its mix's mean, so it may be reused only while all those studios consent, also the ones that are
not in the later mix.

## Who decides

These options were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| As for warm starts: every shaper must be in the later mix | Cohorts hardly repeat, so almost nothing is reused. |
| The agent compares the catalogue's revisions | It misses a pause and a deleted pair of a parent style, ends reuse at each added pair, grows with the consortium, and tells the shapers nothing. |
| Train each generator against a mean of two | The mix's own average would do no work. |
| **The coordinator decides within `GetDeposit`** | Every withdrawal already ends a deposit, and the delivery already costs a log entry, so reuse adds no round trip. |

The kept files therefore need no fsync, no backup and no migration. Consent first counted only at the delivery, as it does for a head. That was
wrong, and [it now counts again at the completion](deposits-under-change.md#when-consent-counts).

## Each change by itself

That laptop's 10 mixes, on real agents with a trainer that sleeps for the measured times (0.91 s for a new style, 0.19 s for a reused one and 0.025 s
for an assembly). Three runs each, whose range is shown if it exceeds 0.1 s:

| Without | Mean | Longest | Styles trained |
|---|---|---|---|
| Nothing | 11.3 s | 17.7 s | 25 |
| Preemption by verification and assembly | 11.8 s | 17.7 s | 25 |
| Sharing a training in progress | 12.9 to 13.2 s | 20.4 to 21.1 s | 30 or 31 |
| Any reuse | 13.7 s | 23.2 s | 34 |

The last mix ends after 25.0 s, and the first request plus the sum of the work is 24.9 s. Serving the mixes in order minimizes the longest one, so
only less work per style can help. Postponing one mix for the others would lower p99 alone, and was not tried.

A mix of two kept styles at 256 pixels, with four slots and 80 ms round trips, takes 0.37 to 0.43 s in `simulate` (10 mixes, on a loaded Xeon), and
the first mix 0.89 s. Three round trips and the version's 20 KB at 4 Mbit/s are 0.28 s of that, and a verification is about 0.05 s.

`LearnPartner` at 256 pixels takes 0.285 s for a new style (training 78%, fit 15%) and 0.053 s for a kept one (fit 66%, verdict 30%), the best
of 30 calls each. 85% of both is in the SIMD kernels, so what remains to gain is steps, which quality sets.

## A deposit that ends after the version

A pause, a shorter list, a deleted pair, a recovery or the requester's new join between the commit and the download dropped a partner that
still consented. A checker met one such case in 2,144 mixes. Only the last option was built.

| Option | Why not |
|---|---|
| Keep the keys of superseded deposits at the partner | It covers only the new join. |
| A second version, or a new mix | Versions add up, and a mix of deposits promises one. A new mix has another number. |
| Replace each ended deposit at once | Most were delivered already, so mixes would wait for sleeping partners without need. |
| **A refused download makes the mix wait for the member's next deposit** | The head is fitted to any mean, as in reuse. The mean had left before the withdrawal, and served the other members anyway. |

The first guess was that this needs a second version. The status keeps each replaced revision, so `studio uses` lists the mix for a deleted
pair. Such a mix is no origin. A newly required approval applies to the replacement. A mix that has ended replaces nothing.

## Wrong guesses

- The preemption was meant to shorten the longest mix by one training. It only lowers the mean.
- A kept generator first named only the requester's present base. Its own deposit in the mean can be older, and hold a pair that is deleted since.
- A requester cannot drop its last partner, so a mix whose only deposit had ended waited for days. It now leaves the mix, which fails it.
- A missing key counted as an ended deposit. A new invitation deletes the keys, so a restored home gave up generators that it could recover.
- `simulate` with a slowdown of 25 could not compare the variants on a shared machine: the same work took 1.1 to 1.5 CPU-seconds.

## A private requester below level 4

Its mix counts it for the quorum, so with one partner the mix failed or was refused. It now uploads zeros, which the norm limit ignores.
The trunk then moves by half of the partner's delta in each round. What that costs in quality was not measured.

## Open

- A reuse is recorded when it is allowed, so that a crash hides none, and deleted at the completion if the verification rejected it. In a mix that fails, it stays.
- Previews and warm starts stay, because `-v2` mixes and external trainers still use them.
