# Node recovery: empty, old and corrupt disks

The first half of this entry describes the rule of commit 1dd2685, which was unsafe. [The second rule](#the-second-rule) replaced it.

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

## The first rule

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

## The second rule

A model check found four defects in the first rule, although 10,000 seeds had passed.

| | Defect | Correction |
|---|---|---|
| 1 | A leader commits between two reports, rolls back, and reports last | A reporter's new incarnation restarts the round |
| 2 | A reporter forgets the fence term | No fence |
| 3 | A candidate counts votes for its earlier incarnation | Votes name the incarnation |
| 4 | An abandoned fence permits two leaders in one term | No fence |

Without the fence a restart needs every peer, so the leader suspends a silent one. Three choices kept that small:

- **A stage is a field of the member**, changed by the existing compare-and-swap. So no new kind of entry exists, snapshots carry it,
  and stages and member changes happen one at a time. `Membership.Version` holds suspension back until every node is upgraded.
- **Raft is not told.** Replacing the voter by a learner and a placeholder would have to follow every append and truncation. Instead
  the suspended node gets only committed entries, so its acknowledgements are harmless, and its votes are dropped.
- **The round is part of the query's old incarnation field**, which a node of the first rule returns unchanged.

Recovering every empty node under its old ID would have removed readmission. It was rejected because the replaced machine may still
run, and would then share the ID. It remains the fallback when a suspension leaves no quorum.

### What the SPIN model added

The first model had no member changes. With them, SPIN found three more ways to lose a write.

| Counterexample | Fix |
|---|---|
| A removal commits on the leader and the removed node. The leader rolls back and ignores that node's report. Commit 1dd2685 has this defect too. | A voter stops counting when its removal is appended |
| That fix at first exempted an even number of voters, since each of their majorities includes one of the rest. But the removed node then campaigns with a vote that is later forgotten. | Only two voters are exempt. So with one of four dead, a healthy one cannot be removed. |
| A node learns a new membership, and waives the remaining peer by its own old log | The known membership counts as a reported log |

Two guesses were wrong. Limiting a snapshot to the term of its message has no counterexample, so the model allows any committed
snapshot. And correction 1 hides defect 3 on three nodes, so its counterexample needs five.

Each of the 20 rules has a counterexample, and 18 searches with all rules found none.

| Nodes | Largest completed searches | Million states |
|---|---|---|
| 3 | A whole suspension cycle in 5 entries; every kind of change in 3 entries with 2 disk faults; 2 rollbacks, a restart and 2 elections | 31; 7; 38 |
| 4 | Adding a node during a suspension, in 3 entries | 11 |
| 5 | Every kind of change in 2 entries with 1 disk fault, or in 1 entry with 2; two suspended nodes, 2 entries and 2 disk faults | 26; 4; 40 |

SPIN has no symmetry reduction. Five larger searches of 5 nodes were stopped at 42 to 64 million states and prove nothing.

### Making the seeds find the defects

Uniform faults do not find them, because a defect needs five or more events in order within one quorum. The aimed test holds back
entries, queries and votes, releases them one step at a time, and rolls a node back just after it has made a promise.

| Version of the test | Defect 1 | Defect 2 | Defect 3 |
|---|---|---|---|
| Uniform steps | 7 of 600 seeds | 0 of 600 | 0 of 600 |
| Prefers a step's only promiser, which may recover at once | 32 of 600 | 20 of 5,000 | 0 of 5,000 |
| Holders campaign, and only the aimed entry is delivered | 237 of 2,000 | 8 of 2,000 | 4 of 1,000 |

Each defect was run with the other corrections applied, except defect 3 in the last row, which ran on three nodes without any.
With all corrections, 0 of 2,000 seeds failed. The last change mattered
because recovery probes made the voter's log longer than the old vote request.

The random faults then found three deadlocks of the new rule, each in about one seed of 10,000.

| Seed | Deadlock | Fix |
|---|---|---|
| 5431 | With one of four voters suspended, the leader appended the readmission of another, which could never commit | Such a change is refused |
| 6424 | An empty node had heard of a membership whose commit all others then forgot, and ignored their older one | It compares only its own ID |
| 3496 | The same, after it had created its data directory | An older membership counts if it has the node's ID |

At commit d82f7d9, seeds 1 to 10,000 pass all three seeded tests.

### On separate machines

Commit d82f7d9 ran once through this schedule, on five machines of 2 vCPUs. Forty real agents with synthetic training kept about 15
mixes per second going. A power loss dropped unsynced writes. The times are those without any acknowledged upload, restart included.

| Fault | 3 nodes | 5 nodes |
|---|---|---|
| One node has been down for a minute, and the leader loses power | 4.0 s | 1.3 s |
| The same, and all others lose power | 2.6 s | 2.8 s |
| The same, and another returns with a disk from before the suspension | 2.2 s | Under 0.5 s |
| All lose power, and one does not return | Until `cluster recover` | The same |
| One is suspended, a second is lost, and the first returns | Until `cluster recover` | Under 0.5 s |
| One is dead, and three removals run at once | | One succeeds and two are refused |

All 5,564 mixes completed. Each of the 254,509 acknowledged uploads is in the audit trail, and `verify` found no violation. A node
limited to 256 open files survived 600 idle connections under load; in a local run, commit 1dd2685 exited.

A rolling upgrade of 3 nodes from 1dd2685 ran under the load of that release's agents. It included a power loss, and a snapshot in
each direction between the releases. All 1,162 mixes completed. `verify` at first reported 4,928 violations, because old agents do
not record a mix's feature level. Since commit 8aff1f2 it infers the level, and finds none in the same history.
