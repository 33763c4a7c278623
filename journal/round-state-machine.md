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
