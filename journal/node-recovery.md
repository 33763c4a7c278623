# Node recovery: empty, old and corrupt disks

## Problem

Raft assumes that a node never forgets a vote or an acknowledgement. A node with an old disk has forgotten both, and looks like any
other restart. With recovery switched off, the cluster test loses a committed entry or elects two leaders in 71 of 400 seeds.

The starting rule was: collect term and last position from f+1 of the 2f peers, then vote only above them. It had not been tested.

## The starting rule is unsafe with 5 nodes

With 3 nodes f+1 means both peers, and the rule holds. With 5 it **lost a committed entry in 13 of 400 seeds** (of all cluster sizes).
Reasoning gives two holes:

1. *A reporter may be rolled back too.* An entry is on A, B and C. B and C roll back, which is a minority. B hears C, D and E, and none
   has the entry.
2. *The silent peer may still count the past.* B acknowledges an entry to leader A, rolls back, and hears C, D and E before the entry
   reaches C. A then commits with A, C and the old B, while B, D and E can elect a leader without it. A paused candidate can likewise
   count a vote that B has forgotten.

## The rule as built

A restarted node ignores Raft until one of these holds:

- **Every member has reported.** An empty node reports "nothing". It must count, or a restart beside a wiped node would deadlock.
- **With 5 voters, 3 verified peers have reported from a fence term.** Verified means that the peer's log has reached its own floor,
  which closes hole 1. The fence term is the highest reported term plus one. The peers enter it before they report again, so the silent
  peer can commit nothing more in its term, which closes hole 2.

The highest reported term and position are the node's floor. It votes only above that term and for a log at or above that position.

| Supporting rule | Without it |
|---|---|
| A report describes memory, and is sent once that is durable | A leader counts entries that it is still writing; a floor that no disk reaches blocks all elections |
| A vote request is sent after the candidate's term is durable, and a pre-vote for term T raises the granter to T-1 | A forgotten vote could lie above the fence term |
| The floor drops to any later complete set of reports | The only log at the floor may be wiped |
| A learner gets only committed entries | It could set the floor and cannot be elected |
| A heartbeat commits only in a log that ends in the leader's term | The leader's memory of old acknowledgements commits another leader's entries |
| A leader forgets the progress of a follower that rejects what it acknowledged | Raft never sends those entries again |

The price is higher than planned: after a power loss on all of 5 nodes, all 5 must return, or an operator must use the override. The
alternative is hole 1, and a right answer comes before availability. The override, `SkipRecoveryQuorum`, is off by default for the same reason.

The plan was to wipe a provably rolled-back node. It keeps its ID instead, because an unprovable rollback must be safe anyway, and this
saves a snapshot. Raft has no call to reset a follower's progress, so the leader removes and re-adds it locally, with a placeholder
voter that keeps each intermediate quorum at least as strict.

An empty node uses a random ID that exists only in memory until the leader has admitted it, so no ID is created twice. Every member
change is a compare-and-swap on the index of the membership, which makes repeated requests harmless.

## What the cluster test found

The seeds refer to the test as it was at the time.

| Seed | Fault in the system | Fix |
|---|---|---|
| 1243 | A node that missed a replacement knew only the removed node and a wiped one, and waited forever | Nodes push the membership to peers that do not serve |
| 1269 | A removed node stopped before any other had stored that commit. After a power loss they all waited for it. | Removal takes two entries; the second proves that a majority stored the commit of the first |
| 2037, 2658, 2919, 8771 | A healthy voter was replaced and discarded its data. The cause was inferred: a delayed request to join, after the node had recovered from a disk copy. | The leader refuses a join that may predate a proposal of that node |

Seed 7745 was a fault in the workload: it took the last studio's enrollment to mean that the whole setup had applied, although
concurrent proposals apply in any order. It now checks every studio and the model. No limit or check was changed. A second
review of that change agreed: it only repeats the setup until all of it has applied.

At commit 50275b6, seeds 1 to 10,000 pass (about 4 minutes on 8 cores). They include 45,648 elections, 16,189 wipes, 15,823 rollbacks, 8,181
corruptions, 37,283 power losses on all nodes, 2,354 torn writes, 26,790 snapshots, 3,045 replacements and 2,086,211 acknowledged deltas.

## The test can fail

Each bug was seeded alone, and then removed.

| Seeded bug | Failing seeds | Reported as |
|---|---|---|
| The log is not synced before the acknowledgement | 301 of 400 | Corrupt directory, two leaders, lost commit |
| Only followers acknowledge before their write | 3 of 400 | Lost commit |
| No recovery after a restart | 71 of 400 | Lost commit, two leaders |
| A rolled-back node votes for any log | 17 of 400 | Lost commit |
| Any f+1 reports suffice | 13 of 400 | Lost commit |
| A read uses local state | 386 of 400 | Stale read |
| A read uses a ReadIndex request that began before it | 117 of 400 | Stale read |
| The leader appends duplicated batches | 187 of 400 | Stale duplicate |
| A heartbeat commits unverified entries | 1 of 1,500 | Lost commit |
| A learner gets uncommitted entries | 2 of 1,500 | No progress |
| The leader keeps a rolled-back follower's progress | A run of 50 seeds | The test times out |
| No term floor; no fence; the floor never drops; an announced membership is not committed | **0 of 1,500 each** | Caught only by the unit tests of `protocol` |

The last row means that the cluster test does not reach those interleavings. Those four rules rest on the argument above, and the
protocol has not been model-checked.

An early follower acknowledgement at first went unnoticed in 300 seeds, because recovery makes the leader's longer log win after a
power loss. It shows only when the leader is wiped in the same power loss, so that fault was added.
