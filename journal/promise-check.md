# Checking the promises with real processes

The unit tests and the deterministic cluster test passed before this check began. It asks whether the promises also hold for the
real binary, on separate machines and under load. Within the fault budget, the only violation was of promise 3 across an agent's restart, in run 6. The runs also found eleven
faults, most of them in liveness. [Run 7](#run-7) adds promise 5. [Run 8](#run-8) adds the refusals of promise 4.
It kept every promise, and failed the criterion that no node panics. [Run 9](#run-9) checks the first release, and passed.
[Runs 10 to 12](#runs-10-to-12) check the GAN and feature level 2. [Run 13](#run-13) checks all five promises on c1bcb90, and found no violation.
[The peak](#the-peak-on-separate-machines) was timed on the machines of those runs.

## What is promised

| Source | Promise | Checked by |
|---|---|---|
| Brief 1 | An acknowledged delta survives the crash of any minority | `verify`; every acknowledged digest is in the final audit trail |
| Brief 2 | At most one delta per studio and round, from the cohort only | `verify`; every audited delta was sent by that member for that round |
| Brief 3 | A studio never receives an older version | `verify`; deliveries and statuses ascend, and every received hash is in the final audit trail |
| Brief 4 | No commit below quorum, and no delta over budget | `verify`; the quorum of every audited round |
| Brief | A studio in 50 cohorts stalls or crashes; a failover with 300 mixes; 600 uploads at once | Scenarios and load tests below |
| architecture.md | No failover or wrong clock refuses a round. A mix waits visibly and resumes. | Refused rounds and states in each run |
| protocol.md | Calls are idempotent, reads linearizable, and an acknowledged body is not sent again | `verify`; each created mix exists exactly once |
| operations.md, replication.md | A node with an empty, old or corrupt disk rejoins by itself. A full or stalled disk costs one node. | Every node serves at the end |

A power loss or a wrong clock at a studio, membership changes, and backup and restore joined the [final check](#the-final-check).
Promise 5, consent, vetoes, workers and a studio's own backup joined it in run 7.

## Separate machines

Five machines held the nodes of six consortia: 3 and 5 nodes, each with 400-byte deltas on 120 kbps uplinks, 390,000-byte deltas
on 2 Mbps uplinks, and real training. Each consortium's 40 agents ran on a machine of their own, which never lost power, 40 ms
away. A driver replaced each finished mix, so 300 were live. One node machine turned out to receive only 35 MB/s, against 185
MB/s for another, which made the large consortia a hard case. Beside `verify`, a Python script of 80 lines that shares no code
with it compared the histories with `admin audit`.

The schedule, 15 to 40 s apart: power loss on each of three nodes, on a majority, and on all; an isolated node; a split that studios can
cross; both kinds of one-way partition; two pauses; a disk from 40 s earlier; a wipe; corruption of every file; a full disk for 20 s;
a disk limited to 10 operations per second for 20 s; clocks 3 hours ahead and behind; power loss on all again.

| Run | Outcome |
|---|---|
| 1 | `verify` passed for all six. The large 3-node cluster stopped permanently (finding 1). Busy studios took 19 s to reconnect (2). Three audit exports timed out (3). |
| 2, after fixes 1 to 3 | Five passed both checks. The large 3-node cluster lost its data, because the schedule was wrong (below). |
| 3, corrected schedule | All six passed both checks, and every node served at the end. The large 3-node cluster refused 12 rounds (finding 4). |

| Run 3 | Acknowledged deltas | Versions recomputed | Violations | Refused rounds |
|---|---|---|---|---|
| Small, 3 and 5 nodes | 139,424; 142,444 | 38,234; 39,007 | 0 | 0 |
| Large, 3 and 5 nodes | 7,546; 9,362 | 2,492; 3,234 | 0 | 12; 0 |
| Real, 3 and 5 nodes | 219,322; 209,063 | 72,320; 69,710 | 0 | 0 |

A single fault stopped acknowledgements for at most 1.5 s with small and real deltas. With large ones it took up to 7.3 s, when
the slow machine was needed for the majority. The fix for finding 4 has regression tests, but came after run 3.

**The schedule was wrong in run 2.** It damaged the three disks at fixed times, 25 s apart. The slow machine was the leader and
needed more than 49 s for the first snapshot, so all three disks were lost at once, which no replication survives. The nodes
stopped and served nothing wrong. Since run 3, each damage waits until every node is a healthy voter, and all 18 were applied. The other faults
still overlap a recovery. Run 3 also began its faults after 13 s of load instead of 30 s.

## Findings

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | After a 7 s partition a node stayed behind for 2 minutes, so later faults hit a cluster without slack. | Only the leader kept its log for a lagging peer, and followers kept 16 MiB: under 2 s at this load. A new leader had to send a snapshot, and each further election discarded it. | Every node keeps the log for a lagging peer, and a former leader's snapshot is installed. The node then caught up 4 s after the partition. The first version was unsafe under an outdated leader; review added the condition that the leader has committed the snapshot's index. |
| 2 | After a restart of all nodes, the busiest studios on 120 kbps reconnected after up to 19 s, and the others within 3 s. | The `Hello` shared a message of up to 128 KiB with the unanswered uploads, and a node waits 8 s for it. On a slower link no attempt succeeds. | Messages of 8 KiB |
| 3 | `admin audit` exported 2,150 mixes in 100 s. | One round trip per mix | 32 requests at once: 14,464 mixes within 45 s |
| 4 | 12 rounds were refused after a disk stalled while another node was catching up. | The leader kept its term and committed nothing. 20 s of ticks accumulated in its log and applied at once, so all studios were offline and overdue. | One tick in flight, and the reconnection pause after a gap between ticks |
| 5 | With 600 shaped connections a studio sent 410,963 bytes per round. | Window updates waited behind a body, so downloads exhausted the connection's window and blocked the heartbeats. The client reconnected and sent its body again. | A connection window above the sum of the downloads' windows: 394,100 bytes |
| 6 | A node that was receiving a snapshot logged the advice to use `--skip-recovery-quorum`. | One message for two situations | It logs that it is catching up |
| 7 | 2 of 12 simulations failed with `address already in use` on a restart. | The machines' ephemeral ports began at 16,384. | Node ports below that |
| 8 | Three different nodes all reported 745 MiB. | On Linux, a child's `ru_maxrss` includes its parent's size at the fork. | `VmHWM`, read before the kill |

Fix 5 has a price, since a reply can now wait behind four downloads instead of one window. With 100,000-byte deltas on `small.json`, three runs each:

| Variant | p99 mix duration, s | p99 acknowledgement, s |
|---|---|---|
| Old window | 75.2 to 77.9 | 1.52 to 1.54 |
| New window, 4 downloads (kept) | 78.3 to 78.5 | 1.71 to 1.98 |
| New window, 2 downloads | 77.7 to 78.7 | 1.66 to 1.72 |

An earlier pair of builds, with and without both fixes 2 and 5, differed more: 6 to 10% on that workload and 1 to 4% with 8,000-byte deltas on `peak.json`.

## The final check

It was repeated, independently of the first, after the logical clock, the write buffer, parallel Apply, the scheduler, consent and the agent's store had changed.

**Review of the corrected schedule.** The logs of run 2 confirm that the original was outside the promises. The rolled-back node was still
receiving its snapshot when the second disk was wiped 26 s later and the third corrupted after 50 s. The last acknowledgement fell in the second of the wipe, every
node then refused to serve, and `verify` had found no violation in the 57,109 records. So the cluster stopped and gave no wrong answer. The replacement applies the
same damage, but was weaker in three ways:

| Weakness | Remedy |
|---|---|
| Two of five disks could no longer be lost together, which the promises cover | An added step wipes one node and rolls back another in the same second |
| A damage that is still waiting is dropped by the next power loss, and nothing fails | The list of applied damages is part of the result |
| The faults began after 13 s | The first fault is again 30 s into the schedule |

**Three more consortia** of 3 nodes took the whole schedule, and also:

| Consortium | Added faults | Added checks |
|---|---|---|
| Studios, real training | Four power losses of all 40 agents, and their clock 3 hours ahead and then behind. The histories were on a disk that lost nothing, and the offsets were subtracted before checking. | After each restart, every finished mix has the same generator |
| Membership | A machine is lost and replaced during the partitions. A fourth node is added and the first removed. | All voters are healthy at the end |
| Restore | A backup under load, and a restore about 160 s later | Nothing from before the backup is lost, no version forks, no mix number is reused, every old mix ends, and finished generators stay. Both checkers skip what the restore discards by design. |

| Run | Commit | Acknowledged deltas | Violations | Refused rounds under load | Nodes serving at the end |
|---|---|---|---|---|---|
| 4 | 380e638 | 2,325,368 | 0 | 0 | Not node 0 of the two large clusters (finding 10). The large 5-node cluster missed the double damage. |
| 5 | 5ca1c17 | 2,272,397 | 0 | 0 | Not node 0 of eight clusters (finding 11). Every damage was applied. |
| 6 | 30de5f5 | 1,766,683 | 0 | 0 | Yes, in the eight clusters that were checked. The restored cluster's check exceeded a 135 s limit and has no result. |

Run 6 was made after fix 11, with the same schedule. It did not record whether a disk filled up, so it may not have exercised that fix. With power losses at the
studios, it counted 3 deliveries of an older version to a restarted agent, which neither checker treated as a violation. They were one, and led to three more:
see [version-order.md](version-order.md).

Runs 4 and 5 kept promises 1 to 4, and both failed the check that every node serves at the end. The build without fsync failed both, as it must.
Acknowledgements stopped for up to 20 s where a full or stalled disk hit a cluster whose other nodes were still recovering.
The deterministic test passed 10,000 seeds on f353edd and on 5ca1c17. `small.json` and `peak-faults.json` completed every mix on both, without a violation.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 9 | In a rehearsal on one machine, 8 of 195 complete mixes had a new generator timestamp after a SIGKILL. Without the coordinator, such a mix could not draw. | The generator was synced, but the record that shows it was not. | A second sync before the mix is completed |
| 10 | In run 4, the large 3-node cluster's corrupt node never rejoined. It exited with a full disk once a minute. | `replica-discarded-1` kept 1.7 GB of an 8 GB disk that all consortia shared, and the snapshot did not fit beside it. | When a leader sends a snapshot, the node deletes discarded data if less than twice its size is free. Deleting it at once would destroy the last copy if the peers were lost too. |
| 11 | In run 5 the corrupt nodes rejoined, but their machine's disk filled up later, and all its nodes kept exiting. | Fix 10 was incomplete: 3.5 GB of discarded data stayed, because there was space when the snapshots arrived. Once it was deleted by hand, all eight clusters were healthy within 18 s. | The same deletion at each start after a snapshot was installed. It has a regression test. |

After a restore, a status reports an older version for a mix that advanced after the backup, and `verify` rightly reports it: 1,497 violations in the rehearsal.
No older version was delivered, and complete mixes kept their generators. operations.md now says so.

### Review of the restore's exclusion

`verify` rightly rejects a history that spans a restore, so a filter removed **every** later record about an old mix, and renumbered the rest. The second
checker exempted everything last seen between the backup and the restore. An independent review seeded six violations into the records of a real restore.
Both checkers missed all six, so runs 4 and 5 say less about a restore than they seemed to.

| Seeded violation | Why it was hidden | Now reported by |
|---|---|---|
| The restored cluster acknowledges a delta for a mix that it failed | Filtered, and any failed mix counted as having an open round | Both |
| A mix that was complete before the backup is reported as failed | Filtered | `verify` |
| An old mix runs again | Filtered | `verify` |
| An old mix's status reaches a studio outside its cohort | Filtered | `verify` |
| A version from before the backup differs afterwards, and was also received again between the two | Only the time of the last receipt counted | The second checker |
| A line of a history is missing | Renumbered | `verify` |

The filter now removes two answers only, and only for a mix that nobody saw end before the backup: a member's status "failed: restored from a backup" that is no
older than what was seen before the backup, and the refusals "unknown" and "ended". It keeps all sequence numbers. The second checker exempts only what was first seen
after the backup began **and** lies beyond the mix's last round in the restored cluster. Two restores on one machine passed both, with 27 and 10 records removed.
A record that is lost although it was first seen while the backup was being written is still exempted, because nothing says on which side of the snapshot it fell.

### Added checks

These were rehearsed on one machine, with SIGKILL for a power loss and without partitions, clock errors or slow disks.

| Check | Method | Rehearsals |
|---|---|---|
| Promise 5 | The nodes record each request's plaintext. It is searched for photos, sketches and generators, and each field must be explained. A control studio uploads raw data, which must be found. | No finding in 132,000 messages |
| Consent | Four studios withdraw and share in turn, and one vetoes. No upload, new mix or completion may follow a withdrawal, and a restart must keep it. | No violation in 171 confirmed withdrawals and 443 vetoes |
| Workers | Six workers are killed, and outlive their agents. Each must train again at the end. | Passed |
| Studio backup | A busy studio's home is replaced by a backup from 15 s earlier. Its generators must be identical, and the missing ones trained again. | 4 restores passed |
| Start on a full disk (finding 11) | Nodes that have rejoined restart on a full disk. The log must show the deletion before the start. | Exercised in each |
| `sketchmix bench` | 16,000 and 390,000 bytes, from before the first fault until after the last | Passed, at a fifth of the rate |

The first rehearsal failed a coverage condition: no consent change had stayed unconfirmed for 5 s, which depends on chance. It now requires one that an outage
delayed by 1 s. Two more failed on an overloaded host:

- A node's machine was lost 6.5 s after a restart of all three, before the other two had recovered. They waited for it, as [operations.md](../docs/operations.md) says they do.
  That loss now waits for a healthy cluster, as disk damage does.
- With 300 mixes, two outages of all agents within 30 s made 8 mixes refuse a round. The two examined had 2 and 1 of the 3 deltas needed after about 40 s, against a timeout of 30 s, so promise 4
  required it. The check still fails on any refused round.

## Run 7

Commit 0c71e26 took the whole schedule, with the [added checks](#added-checks), on 15 machines. It passed at the first attempt, with no change of the schedule or a criterion.
Every damage and operation was applied, and every node was healthy at the end. The build without fsync failed, as it must.

| Consortium | Nodes | Acknowledged deltas | Versions recomputed | Violations |
|---|---|---|---|---|
| Real training, with consent, workers, studio backups and the request capture | 3 | 208,690 | 72,202 | 0 |
| Real training, with consent, workers and the studios' faults | 3 | 205,398 | 71,071 | 0 |
| Real training | 5 | 270,932 | 90,115 | 0 |
| 400 bytes, with a restore | 3 | 423,175 | 139,526 | 0 |
| 400 bytes, with membership changes | 3 | 439,541 | 145,368 | 0 |
| 400 bytes | 5 | 424,796 | 140,292 | 0 |
| 390,000 bytes | 3 | 10,731 | 3,615 | 0 |
| `bench`, 16,000 and 390,000 bytes | 3; 5 | 150,357; 5,725 | 352; 22 | 0 |

| Check | Result |
|---|---|
| Promise 5 | No finding in 430,858 messages with 211,830 deltas. The control's leak was found. |
| Consent | No violation in 193 confirmed withdrawals, 3,365 refused requests, 2,561 drops by consent and 678 by veto |
| Workers | Six completed 48,396 tasks, lost 9 and failed none. Each was training at the end. |
| Studio backup | 5 restores, and 196 identical generators |
| Agent restarts | 165, with no older version delivered or shown |
| Start on a full disk (finding 11) | Four nodes deleted their discarded data and started |

These were examined in the records. None is a fault of the product.

| Observation | Cause |
|---|---|
| The audit trails hold 415 refused rounds. The second checker calls them "refused after the agents stopped", which is wrong. | Each is the open round of a failed mix: 127 by consent or veto, and 288 by the restore. None reached its deadline. |
| The 5-node clusters acknowledged nothing for 19 to 20 s. | The double damage waited for a healthy cluster, and so began with the 20 s stall of a third disk. They served again within a second of its end. |
| Gaps of 7.1 s in the membership cluster, and of 13.4 s in the restored one | One node was lost and a second partitioned for 7 s. The restore itself took 13 s. |
| After the last power loss, one machine's three nodes found an empty `identity.json`. | The script's rollback, 65 s earlier, copied it without a sync. They discarded their data and rejoined. |
| A leader logged 10 times that a follower lacks acknowledged entries. | Each followed a rollback, and none a power loss. |

The documents also promise the following, which no run on separate machines covers:

- External trainers, approval of mixes, revocation, `studio leave`, certificate renewal, a new authority, a rolling upgrade, and `--skip-recovery-quorum`
- The refusals of promise 4. No round reached its deadline and no upload exceeded its budget, so the run shows only that nothing committed below a quorum.
- A single stalled studio, 600 workstations at once, and the resume bounds, which the scenarios and load tests below cover on one machine
- The ledger's total, a studio's full disk, two agents with one home, and the expiry of weights and receipts
- Packet loss, reordering and torn writes, and loads near the limits in [performance.md](../docs/performance.md)

### Second review of three changed checks

| Change | Can it hide a violation? |
|---|---|
| The `delivery` record moved to the agent ([version-order.md](version-order.md)) | Not of what is trained on or shown. Both uses of the chain's weights wait behind that record, and it is now compared across restarts. Within a process it ascends by construction, as the client's did. Version 0 has no record, so a restart at version 0 is caught only by the rules for statuses and by the second checker's rule for an upload's base version. It does fix the meaning of "receives": a restarted agent downloads older updates again, and no rule objects. |
| The loss of a machine waits for a healthy cluster | No safety violation, and a wait that times out fails the run. It leaves out a loss during recovery, where the cluster stops by design and needs the override. Nothing checks that the loss precedes the replacement. In run 7 it did, by 20 s, and a second after its scheduled time. |
| Consent needs a change delayed by 1 s, not one unconfirmed for 5 s | No rule for a violation changed. But a run can now pass without a decision that is stored and sent later, so it is weaker. Run 7 also meets the old condition, with 12 unconfirmed changes, 5 of them withdrawals. |

### Review of the last two changes

| Commit | Result |
|---|---|
| a0425b2, references through a late copy | Safe: a reference still resolves only by its batch ID, and each failure ends the connection, which Raft takes for lost messages. A proposer's old connection that closes after its new one has opened can cost one needless reconnection. Only the last lost proposer is remembered, so another costs the 1 s timeout. Run 7 had 57 such timeouts and 4 early ends, the control included. Two rows of replication.md were outdated. |
| 9fc848b, heartbeats during a call | Safe: only timers changed. The first response after a call ends restores the idle mode, and the 500 ms probe with its 200 ms echo stays below the 1.4 s silence timeout. A waiting unsubscribed client no longer keeps its studio online, but the body that it waits for does. The agents of run 7 are subscribed, so they do not exercise it. |

## Run 8

Commit 987f04c took the schedule and the criteria of run 7, once. **It failed one of 16 verdicts, because two nodes panicked, and broke no promise.**
The nine consortia had no violation in 2,130,269 acknowledged deltas and 659,567 recomputed versions, and every node was healthy at the end. The build without fsync failed, as it must.

| Check | Result |
|---|---|
| Promise 5 | No finding in 439,693 messages with 215,952 deltas. The control's leak was found. |
| Consent | No violation in 195 confirmed withdrawals, 3,276 refused requests, 2,585 drops by consent and 687 by veto |
| Workers; studio backup | 54,171 tasks, and 8 lost; 5 restores, and 187 identical generators |
| Start on a full disk | Three nodes deleted their discarded data and started |
| Promise 4 | 1,806 rounds below the quorum were refused, 1,805 of them with acknowledged deltas. 3,612 uploads over budget and 1,806 late ones were refused, and are in no receipt. Each of 1,797 versions is the mean of its own round's deltas. |

**Promise 4** had a new 3-node cluster, under all the nodes' faults. 64 studios used the Go client, in cohorts of 3 and 5, with a round timeout of 3 s and budgets of 360 and 54,000 bytes.
Every other round got one delta less than its quorum. Two uploads followed that would have completed it: a delta that is valid except for its size, and one of 400,000 bytes.
A script compared every answer with `admin audit`, and reported each of five seeded violations. The receipt of a refused round lists its acknowledged deltas, by design.

| Observation | Cause |
|---|---|
| Two nodes panicked with `MANIFEST flush failed: ... no space left on device` | They had exited on the full disk and restarted on it. Pebble then calls `pebbleLogger.Fatalf`, which must not return, and logs the error and panics. So they exited with code 2 and a stack trace instead of code 1. Both started from their data within 2 s of the space returning. It depends on which write fails first, and not on the last change. Since 9ac99ac, `Fatalf` exits with code 1. |
| 3-node clusters acknowledged nothing for 17.6 and 20.1 s | One node was still receiving a snapshot when a second one's disk filled up or stalled. The 5-node clusters stopped for 20.1 s as in run 7. |
| Gaps of up to 6.4 s at a single fault, with 16,000 and 390,000 bytes, against 2.4 s in run 7 | In the two longest, the majority needed a node that still lagged after its own fault 15 s earlier. Whether its machine was slower than in run 7 was not measured. |
| One machine's three nodes found an empty `identity.json` | The script's unsynced rollback, as in run 7 |

The only product change since run 7, c1c8eb4, deletes log segments in the background. A review found it safe. A segment leaves the pool under its mutex before it is deleted,
so it can no longer be reused or pinned. Closing or discarding a replica waits for the deletions, and a replay ends at a gap, so their order does not matter after a power loss.
Apart from promise 4, what run 7 did not cover is still not covered.

## Run 9

Commit 9ac99ac, with the fix of the panic, took the schedule and the criteria of run 8, once. **All 16 verdicts passed.** The nine consortia had no violation in 2,157,957
acknowledged deltas and 669,337 recomputed versions. No node panicked, every node was healthy at the end, and the build without fsync failed, as it must.
No write of Pebble's manifest failed this time, so the fix itself was reviewed but not exercised.

| Check | Result |
|---|---|
| Promise 4 | 1,822 rounds below the quorum, 3,644 uploads over budget and 1,822 late ones were refused. 1,806 versions were recomputed. |
| Promise 5 | No finding in 558,946 messages with 274,753 deltas |
| Consent; workers; studio backup | No violation in 197 confirmed withdrawals; 51,261 tasks, and 9 lost; 5 restores, and 183 identical generators |
| Gaps in the seven consortia with agents | At most 1.9 s at a single node's fault, so the 6.4 s of run 8 did not recur. The large 3-node cluster stopped for 22.3 s, when a disk filled up while another node was replacing its corrupt data. |

## Runs 10 to 12

No run showed a lost delta, a fork or a wrong result. Run 11 is incomplete, because two studios' machines were lost with their records.

Three nodes and the 40 studios of `scenarios/peak.json` each had an AMD EPYC virtual machine with 4 vCPUs, or 2 for a one-slot laptop. A studio's link
had 1 Mbps each way and lost 2% of what it sent. 29 studios were 80 ms away and 11 were 200 ms away. Each studio kept 7 `mix create --wait` commands running,
with 1 to 5 unevenly chosen partners. They used `sketch16-v2`, or an external Python trainer whose trunk and heads have known values.
The load was split over three consortia: a main one, one that began on 1dd2685, and one that was restored.

Beside `verify`, a Python script that shares no code with the product compared the studios' records with `admin audit`. It detected each of 15 doctored records.

| Promise | Rule of the script |
|---|---|
| Brief 1 and 2 | Each acknowledged digest is in its round's receipt. Each audited delta was sent by that member, for that round and base version, and counts once. |
| Brief 3 | Deliveries and statuses ascend, also across restarts, and each received hash is the audited one. From run 11, so do the versions that `mix list` shows. |
| Brief 4 | Each averaged version has a quorum, and no delta over budget |
| `complete` means every style and a durable generator | Each partner's head is committed. Each generator exports the same tensors at the end as when it was reported. The external trainer receives the known values. |
| Only the requester receives heads; the ledger lists what left | No other member's history has a head. Each acknowledged digest is in a ledger. |
| Revocation and consent | Nothing is acknowledged to a revoked studio. From run 11, nothing is uploaded to another's mix after a withdrawal. |
| A restore keeps the backup and ends the old cluster | Mixes that had ended are identical. No agent gets an acknowledgement from the old cluster after it has seen a mix of the new one. `verify` does not apply here. |

The schedule took 5 minutes: a rolling upgrade of the nodes, with a power loss while the releases were mixed, and then of the agents; a paused leader; an isolated node,
a split that studios can cross and a one-way partition; power loss on all nodes; `cluster renew`; a studio revoked and readmitted; 30% loss at a node; a disk from 24 s earlier;
a paused studio; a wiped disk; power loss on every node and studio at once; a disk of 20 operations per second; and a restore, after which the paused old majority resumed.
Run 11 added a withdrawal of consent just before the last power loss, and moved all clocks 62 days ahead, so that the studios renewed their certificates.
Run 12 repeated the core in 80 s, with one consortium of the remaining 38 studios: the paused leader, the split, revocation, `cluster renew`, both disks and the power loss everywhere.

| Run | Commit | Acknowledged deltas | Generators exported at the end | Known results | `verify` | Main consortium's mixes |
|---|---|---|---|---|---|---|
| 10 | 9a5d9aa | 123,824 | 4,324 | 1,373 | 0 violations | All 2,632 complete |
| 11 | 13b27e1 | 117,014 | 3,993 | 1,236 | Fails without the two histories | 2,611 complete, and 107 wait for a lost studio |
| 12 | 13b27e1 | 40,155 | 1,287 | 552 | 0 violations | All 1,549 complete |

Every node was healthy at the end, and no process panicked. After each restore both old nodes exited and said why. In run 11 all 114 surviving agents renewed their certificates.
The script reports every failed request and every mix that is not `complete`, so it passed none of these runs outright. These were all its reports:

| Report | Cause |
|---|---|
| A status with an older version than the previous one: 171, 134 and 45 times | The rule was wrong. Each pair answered two overlapping requests, and the history records a status before the client orders it. Such pairs are now listed separately, a change that a second reader accepted. The rule for `mix list` was added to check what a user sees, and no version fell in 1.5 million samples. |
| Run 11: deltas and heads that no history had sent | All belong to the two lost studios. The host lost their machines, which was no part of the schedule. `verify` reported 3,535 violations and listed 1,704, of which 1,698 name those studios' deltas. The others that were read concern previews, and the unlisted ones were not examined. Every waiting mix includes one of the two. |
| Run 11: `--wait` exited with 0 for a mix that is not `complete` | The withdrawal made it `partial`, and the command said so. Five mixes ended that way. |
| 37 and 35 mixes failed in the upgrade, and about 950 requests were refused or interrupted | Raising the feature level ends the retired model's mixes. A studio then has no built-in mix until its agent is upgraded. So the upgrade loses no data, but it does interrupt designers. |
| Mixes failed in the restore, and requests that involve the revoked or withdrawn studio were refused | As documented |

In run 10 the slowest mixes took 104 s, against a median of 11 s. The five slowest all included the busiest studio.

Not covered: promise 5 (no messages were captured); uploads over budget and a systematic test of refused rounds; 5 nodes, membership changes, suspension and `cluster recover`;
full and corrupt disks; workers, named styles, vetoes and a studio's backup; large deltas, the color models and the PyTorch example. No build with a seeded bug was run.

## Run 13

Commit c1bcb90 adds merged updates, standing skips, deferred writes and residuals in the log. **One run on it showed no violation, and all records were collected.**

The nodes had 4 vCPUs each. The 40 studios had 2, or 4 for the busiest, and the links of runs 10 to 12 with 2% loss each way. Each studio kept 8 requests running.
Five consortia shared these machines, and the nodes' processors were 64 to 95% busy in two readings.

| Consortium | Load | Acknowledged deltas | Result |
|---|---|---|---|
| Main | `sketch16-v2` on image files, and external models of 8,000 and 300,000 weights. 25 studios also shared a named style. | 136,689 | `verify` recomputed 49,254 versions. All 1,818 known results were right. |
| Upgrade | Began on 1dd2685 | 95,480 | `verify` recomputed 33,615 versions. The 647 generators of the retired model export the same tensors. |
| Restore | `sketch16-v2` | 88,731 | Mixes that had ended before the backup are identical. Both old nodes exited when they resumed. |
| Promise 4 | 5 nodes and 64 Go clients, with a round timeout of 3 s | 4,654 | 1,166 rounds below the quorum, 2,332 uploads over budget and 2,332 late ones were refused. No round with a quorum was. |
| `sketchmix bench` | 16,000 and 390,000 bytes, 4.5 MB/s in all | 28,031 | Its checks passed. No round was refused, and the longest gap was 5.5 s. |

| Phase | Consortia | Faults |
|---|---|---|
| 280 s | All | A rolling upgrade, with a power loss while the releases were mixed; a paused leader; three kinds of partition; power loss on all nodes; `cluster renew`; a studio revoked and readmitted; 30% loss at a node; an old, a wiped, a corrupt and a slow disk; a paused studio; a restore |
| 200 s | The first three | Power loss on all studios; withdrawal of a default and a named style, and then power loss everywhere; all clocks 62 days ahead; 11 studios cut off; a node down for 90 s, with a power loss on the other two after its suspension; a killed leader |

The rules are those of runs 10 to 12, and also compare each member's style. All 10,916 reported generators exported at the end, with the same tensors wherever an earlier export
was recorded. No version fell in 2.2 million samples of `mix list`. All 120 agents renewed their certificates, every node was healthy after its last phase, and no process panicked.
The power losses killed 611 waiting commands: 600 of their mixes have a generator, 2 failed by the withdrawal, and 9 requests left no mix at their agent.

**Promise 5.** The main consortium's nodes were built with one addition, a handler that records each request's plaintext. They received 277,061 messages, 337 MB in all.

| Check | Result |
|---|---|
| Every message decodes without an unknown or floating-point field | Yes |
| Every byte string is an upload in a studio's history, a certificate, or at most 91 bytes long | Yes. The short ones are keys, digests and the external models' initial weights. |
| The distinct strings of each field | IDs, names of models, tensors and the shared style, the account's name, and three fixed reasons |
| 1.2 million samples of 16 bytes from image files, cached pixels, one-time training and generators | None occurs. The search finds a sample in a control string. |
| A marker in the names of files, mixes and a private style | It does not occur. |

This cannot show what a valid delta or a sealed head encodes. The tests in `internal/privacy` recompute those.

| Other report of the script | Cause |
|---|---|
| 1,970 statuses were older than the answer to an overlapping request | As in run 10: the history records a status before the client orders it. |
| 64 `partial` and 8 `failed` mixes, and 67 refused requests | Each dropped member is one of the two withdrawn styles. The refusals follow the withdrawals and the revocation. |
| 70 failed mixes and 1,240 refused or interrupted requests in the upgrade; 76 failed requests in the restore | As documented, and as in run 10 |

Not covered: real training on 5 nodes, membership changes and `cluster recover`; full disks; workers, vetoes, approval and a studio's backup; the color models and the
PyTorch example; loads near the coordinator's limit. No build with a seeded bug was run. The script detected 15 kinds of doctored records, 14 of them in a rehearsal.
A rehearsal also showed that `admin audit` omitted named styles, which was fixed before the run.

## The peak on separate machines

Commit 6f57ee3 ran the 300 mixes of `scenarios/peak.json` on the machines above, with the scenario's slots and slowdowns. Each run had a new consortium, new agent state and a new data seed.
A time runs from the scheduled request to the exit of `mix create --wait`, and excludes the one-time training. The links are tunnels with an MTU of 1,500 bytes, and TCP used BBR.
A plain download of 500 KB over a 1 Mbps link reached 98 to 112 KB/s. Processor speeds can differ between the machines by a factor of 2.

| Model | Links | p50, s | p99, s | Busiest studio received, sent |
|---|---|---|---|---|
| `sketch16-v2` | 1 Mbps each way | 8.7, 8.5, 8.6 | 18.3, 18.9, 18.9 | 2.4 MB, 1.3 MB |
| | The same, with 2% loss each way | 10.5, 10.7, 10.3 | 23.6, 20.6, 22.0 | 2.3 MB, 1.3 MB |
| | 4 Mbps, with the scenario's uplinks enforced by `--max-uplink-kbps` | 3.7, 3.7, 3.6 | 7.0, 6.9, 6.7 | 2.4 MB, 1.6 MB |
| `sketch32-v2` | 1 Mbps each way | 21.5, 21.3, 21.2 | 43.1, 39.7, 42.6 | 4.7 MB, 2.9 MB |
| | The same, with 2% loss each way | 24.9, 22.9, 24.1 | 44.5, 41.5, 42.7 | 4.7 MB, 2.9 MB |

All 4,500 mixes completed, and neither checker found a violation. The agents reported no quality problem, and a median held-out error for partners' styles of 0.07 at 16 pixels
and 0.06 at 32. The blends were not scored independently.

With 1 Mbps each way, the targets of 10 s and 30 s are missed. The busiest studio's downlink needs 19 s and 37 s for its bytes, and skipping rounds does not reduce them.
The scenario's own downlinks are at least 4 Mbps, which the third row approximates. Three earlier runs of the first row, on 9a5d9aa before the models were final,
had a p99 of 26.5, 21.2 and 18.8 s. The second of them overlapped the first and missed one request. The cause of the slower first run was not found.

Commit c1bcb90 repeated this on the machines of run 13, where most studios had half as many vCPUs. The two commits were not timed alternately. All 3,600 mixes completed, and every history verified.
The times include the blends whose error was not below 0.5.

| Model | Loss at 1 Mbps each way | p50, s | p99, s | Blends that pass, of 300 | Busiest studio received, sent |
|---|---|---|---|---|---|
| `sketch16-v2` | None | 5.6, 5.7, 5.6 | 8.4, 8.8, 8.7 | 285, 279, 279 | 1.5 MB, 1.2 MB |
| | 2% | 7.0, 6.9, 6.9 | 10.6, 10.6, 10.7 | 281, 284, 288 | 1.5 MB, 1.2 MB |
| `sketch32-v2` | None | 11.0, 11.1, 11.2 | 23.4, 22.1, 23.1 | 285, 290, 287 | 3.2 MB, 2.0 MB |
| | 2% | 12.7, 12.7, 13.0 | 24.2, 23.9, 24.5 | 289, 292, 286 | 3.2 MB, 2.0 MB |

## Scenarios

The current figures are in [fault-tolerance.md](../docs/fault-tolerance.md). No simulation with a node fault refused a round, and none had a violation.
All 14 fault scenarios passed on 1a86c72. On c1bcb90, with 2 or 4 vCPUs each, 11 passed. `peak-leader-3`, `peak-follower-3` and `peak-studio-lost` were stopped
after 12 minutes, near their end and before their verification. They then passed on one machine with 32 vCPUs.

- **Two scenarios tested nothing at first.** Every fault on "a follower" hit the same node, whose studios had left after the first. Followers now
  take turns. Later, training became so fast that the mixes ended before the third fault, so the scenarios now slow it down.
- **A saturated host misses the resume bound.** The earlier, costlier training kept 8 vCPUs at 100%, with 160 to 300 rounds open at each fault after the first. Even without a
  fault, p99 acknowledgement took 0.6 to 0.7 s. In 12 such runs, 8 of 36 kills exceeded 1 s plus 4 round trips, the worst by 0.8 s. All 24 pauses and
  partitions met their 3 s. No election began without a fault, and one run used two extra terms within its failovers.
- **Single mixes are noisy.** Between two fault-free runs with 8,000-byte deltas, 9 or 10 of the 186 mixes differed by more than 1.2 times, and the worst by 1.58.
  With a studio fault, 2 to 14 did, the worst by 1.48, while the mean was 0.93 to 1.03. So the bound is judged on the mean and the slowest mix.
- **Overlapping simulations distort the ratio.** Five slowed simulations, started 12 s apart on 32 vCPUs with the reference first, gave means of 0.93 to 1.07,
  medians of 0.94 to 1.22, and 32 to 77 mixes above 1.2. Alone on 8 vCPUs each, the means were 0.69 to 0.77, but a second fault-free machine also gave 0.77.
  One at a time and without the slowdown, the means were 0.79 (kill), 0.39, 0.41 and 0.42, with 6, 0, 0 and 1 mixes above 1.2. A second reference gave 0.64 of the first, because
  other tenants took CPU time. Against that one the kill is 1.23. No set of runs was quiet enough to judge single mixes.
- **The resume times** come from four node scenarios that shared 32 vCPUs and were stopped after 190 s, with 204 to 216 mixes complete. With a smaller slowdown, all 300 completed in every run.
- **A studio that never returns.** Killed: 97 mixes `partial` and 17 `failed`. Stalled: 65 and 15, after 34 had completed. All name it.

## Seeded bugs

Each bug was built alone into the real binary, which ran 100 mixes under faults in `simulate`. A correct build's `verify` then read the history.
The correct build passed every one of these fault schedules.

| Bug | Caught by |
|---|---|
| One delta is counted twice, in one round of one mix | `wrong-weights`, exactly once |
| The quorum is one too small | `below-quorum` |
| Two members' deltas share a storage key | `wrong-weights` |
| A late delta is counted in the next round | `foreign-delta`, `lost-delta` |
| A new leader forgets the open rounds' deltas | `lost-delta` |
| A delta is acknowledged before it commits | `lost-delta` |
| A node serves without a linearizable read | `stale-read`, `regression` |
| A rolled-back node votes at once | `fork`, `stale-read`, `regression` and three more rules |
| A row is served to a third member | `disclosure` |
| One version is not chained | `broken-chain` |
| The log is not synced | Deterministic test, 77 of 100 seeds. On separate machines, that cluster never served again after its majority lost power. `verify` passed there, since nothing wrong was served; the missing audit trail failed the run. |
| Recovery ignores the peers' log positions | Deterministic test, 2 of 100 seeds, so the default 12 seeds can miss it |
| A read does not wait for its index | Deterministic test, 97 of 100 seeds |

The early acknowledgement and the stale read survived a general schedule of kills, pauses and partitions. The first needed a node
that loses its majority, keeps its studios and is then wiped. The second needed a node that returns from a partition just as the
others fail. So a passing history shows only that no violation occurred in that run, and the deterministic test remains necessary.

## Do the regression tests detect their faults?

Most tests for the faults of 1dd2685 do not compile against it. So 58 of its behaviors were each rebuilt in the present code, and the related tests were run.
Eight changes failed none of those Go tests: a generator with NaN, a trainer without heartbeats, unbounded stored versions, unbounded decoding memory, an export in one message, the disclosure
of a cancelled mix, rows that move under the pointer, and a status that names nobody. Each has a test now. The last of these tests failed without any change:
a delivery sends no event, so the status also named members that had already delivered.

The server's tests failed on a loaded host because a starved node counts as degraded, and then ends calls that a test has sent to it alone. Their nodes now ignore a slow
disk or network, which none of them injects. A node that gets no CPU for 2.4 s still stops serving, so the two tests of slow nodes can fail under extreme load.
Before that change, they failed in 33 and 48 of 120 runs with 60 clusters on 2 cores, and in none of 140 on 16 busy cores.
