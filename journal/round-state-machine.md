# Round state machine

## Problem

Rounds must close correctly with members that are slow, stalled, offline or overloaded, across failovers, and identically
on every replica. These are the choices that differ from the first design, and why.

## A phase trains one kind of tensor

The first design let a round carry both trunk and head deltas. Rows are visible only to their owner and the requester, so a
delta would have needed two parts with two digests, and a version a digest per row. With one kind per phase, a delta is one
payload, and a per-member version is its contributions verbatim, whose digests are in the receipt anyway. The method loses
nothing: heads computed on a moving trunk were only used to start the requester's training early.

## Roles and deadlines are derived, not stored

A stored deadline that moves with every accepted delta of a busy member would rewrite each of that member's mixes on every
tick: by arithmetic, 7,500 mixes x 500 bytes x 4 ticks = 15 MB/s of writes for nothing. The deadline is computed from the
round's start and each member's last progress instead, and a tick writes only the mixes whose status changed.

"Stalled" belongs to the studio, not to the member of one mix. Per mix, every new mix with a stalled studio would have paid
one timeout again.

## The clock pauses instead of extending timers

After a failover, every deadline and offline timer must allow for reconnection. Pausing the logical clock for 5 s does that
in one assignment. A follower's loss is noticed from its missing presence reports (2 s), which is before its studios would
count as offline (5 s); the settings refuse an offline timeout that breaks this order.

## Standby

Reopening a refused round at once would make the healthy members upload again at every timeout for as long as a partner is
away: with 400 KB deltas, the whole uplink. Closing the mix's round instead leaves a stalled member that still heartbeats no
way to prove that it works again. So a round is always open, the healthy members are on standby, and the deadline starts with
the first delta.

## Skips go to the longest backlog

First come, first served gives the skip to the member with the shortest round trip, not to the bottleneck. Members report
their backlog, and a skip is granted only if the members with no longer a backlog form a quorum.

## Claims are replicated

A studio's workstations may be connected to different nodes, so a node-local "already uploading" flag would let two of them
spend the uplink on one round. The claim is a log entry. It costs one more commit per large upload, which is small beside
3.2 s on the wire.

## Found by tests

- A member that returned after a long outage was marked stalled in the same tick. Its role had been "expected" throughout,
  because the quorum needed it, so its due time had never restarted. It now restarts on return.
- The property that the outcome is independent of batch boundaries and reloads held from the first run (3,000 cases). It
  matters because averaging is deferred to the end of a batch, where the mixes compute in parallel.

## Bounded waits (feature level 2)

Progress on any mix extended every deadline, so one member that uploaded every 25 s held up 20 mixes that had their quorum.

| Choice | Rejected alternative |
|---|---|
| After the quorum, wait twice as long as the quorum took, for 2 to 10 s | A fixed short wait loses every delta of a slightly slower member on a large model |
| A late member is optional for 2, 4, ... 32 rounds | Without it, 100 rounds pay 2 s each. Optional until it delivers would exclude it forever from a fast mix. |
| Heads go to catch-up rounds, which have no short wait | A head round with a majority quorum can refuse an acknowledged head, and a short wait would close the round under a head in flight |
| The agent reports the mixes that it cannot train | Progress per model cannot tell a missing trainer from a long queue of another model |
| A queued mix overtakes waiting ones only if it would run | Not counting waiting mixes at all starts the whole queue during an outage |

These were decided by reasoning and checked with scripts, not compared by measurement. The short wait has a cost: in `bench` at
saturation, about 3% of the 16 KB uploads arrive after their round has closed.

With 500 kbit/s downlinks and 386 KB deltas, 3 of the 12 mixes of `small.json` were `waiting` at some time (4 with 1dd2685). The guess
was that a member that downloads for a whole round timeout counts as stalled, so a needed download became progress. Mixes still waited:
their members were *offline*, apparently because heartbeats needed window updates that queued behind downloads. That run had a p99 of
694 s against a bound of 641 s. Now any bytes on a subscribed connection count as a heartbeat, and no mix waited in a run of 3 minutes.

## Bounding a removal and the raise of the level

A removal dropped the studio from all its live mixes in one command, and the raise read every ended mix.

| Option | Outcome |
|---|---|
| Let each mix drop the member at its next transition | Not built: the removal makes all of them due at the next tick |
| Drop from 128 live mixes per command. A mix that waits for its turn makes no transition, and refuses reads and completion with a retry time. | Chosen. Without the refusals, a requester could complete a mix with a style that was already withdrawn. |
| Raise the level at once, and index the style holders on later ticks | Not built: a removal meanwhile would name too few holders |
| Index 1,024 mixes per `RaiseLevel`, and raise the level with the last. Removals are retried meanwhile. | Chosen. The last step still visits the live mixes in memory, as a tick does. |

A removal at level 1 stays unbounded, because its entries must apply as they did.
