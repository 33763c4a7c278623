# Independent check of takeovers

A model that wrote none of the code ran the unchanged program as separate processes on one busy machine (32 cores), with 16-pixel data.

## Promises

| Promise | Rules on the record |
|---|---|
| A synchronized standby takes over within 30 s | The time from the fault to the successor's first answer |
| Commands, pages and workers follow | A repeatable command that names one home succeeds, `events --follow` misses nothing, and the worker returns. A browser runs in a scripted case. |
| Nothing that was confirmed or shown is lost | A mix's name is a linearizable register across both homes. Mixes, final states, accounts, sessions, workers, files, events and ledger entries are kept, and deletions stay. Each generator exports and draws the same bytes. |
| Mixes and the one-time training follow | No mix fails or loses a member without a withdrawal, and no style is trained twice. |
| Nothing is doubled | One mix per request, one accepted upload per round or decision, one event per end or delivery, one content per sequence number. The hook repeats at most one event per start. |
| A copied, paused or cut-off agent never acts beside its successor | A home that confirms a write or uploads after the other has done so was the standby in between. A copy does neither. |
| Nothing leaves against a confirmed withdrawal | No upload or delivery while it is in force, no delivery of an ended deposit, and each delivery is in `studio uses`. |
| A revoked token never works again | At either home, for accounts, sessions and workers |
| Terms bind both homes | No export, and no share above the limit |

## Method

Each machine is a network namespace with its own ext4 image. Seven consortia run at once, each with 3 or 5 nodes and four studios of two homes and a worker.
Designers create, export, draw and delete mixes of deposits, of live rounds and of their own styles. Owners change tokens, sharing, terms and the pause, at either home or
from a third machine. Further clients read and write at each home directly, as a page does that ignores the takeover.

Each studio has one fault after another: a clean stop, a kill, a pause, a sleep, a partition from the peer, the coordinator or both (also one way), a power loss of one or
both homes or of the new successor, a stale standby, a lost disk, a running copy of either home, and an older disk image. A tenth begin before the standby is in sync.
Meanwhile nodes are killed, paused, isolated and lose power, and one cluster is recovered.

**A power loss** freezes the process, takes its link down, and shuts its file system down without flushing the journal or the data (`EXT4_IOC_SHUTDOWN`). A case confirms
that this drops unsynchronized writes. It tears no sector, and ext4 makes a directory durable with any `fsync`, so a missing one of a directory can pass.

The checker shares no code with the program. It reads the clients' records, the histories, the hooks' output and four messages of the logs. It gives separate verdicts on safety,
liveness and timing, and detected each of 30 planted violations. The final state is read from the former standby, after one more power loss. Scripted cases add
promotions, recoveries, images, a full disk, deleted pairs and terms.

## Results

A run takes about 8 minutes. The load average was up to 240.

| Commit | Takeovers | Node faults | Mixes | Records | Violations | Longest takeover, without and with a node fault |
|---|---|---|---|---|---|---|
| 26edc115 | 226 | 52 | 516 | 110,347 | Commands after a removal, which also blocked two uncounted consortia | 15.7 s, 20.7 s |
| 7df886c3 | 333 | 50 | 971 | 98,852 | 3 commands that had not yet seen a new standby | 18.1 s, 20.5 s |
| f8ffe791 | 314 | 60 | 890 | 122,613 | The last two bugs of the standby below, in an uncounted consortium, and a copy's address | 17.6 s, 25.8 s |
| 9bc32230 | 381 | 58 | 1,469 | 134,003 | 0 | 14.6 s, 20.7 s |
| 12790f0e | 388 | 57 | 1,276 | 124,101 | 2 interrupted exports | 15.6 s, 21.7 s |
| 0cf30be4 | 368 | 59 | 1,300 | 123,227 | 20 followers of events exited and 5 commands failed, by d13e0069 | 16.3 s, 21.1 s |
| dd62d22a | 389 | | 1,620 | | 13 of 6,727 commands failed instead of waiting, and one follower had not printed the last event when the run ended | 15.3 s, 20.4 s |

The median takeover takes 10.8 s, 0.6 s after a clean stop, and 16 s if a node fails meanwhile. A worker returns 1.5 s later, and at most 20 s.
All 25 scripted cases passed on 12790f0e and 0cf30be4. In the last three runs, nothing was lost, doubled or leaked.

## Bugs

| Bug | Found by | Fixed in |
|---|---|---|
| An agent that had missed a revocation, after a promotion or from a disk image, accepted the token for up to 1.4 s, until it had compared its decisions. | Case | 1daa4253 |
| After `standby remove` of a lost home, commands that named it forgot the survivor. | Load | 96634376 |
| A read failed if the takeover interrupted its response. | Load, once | e46192e6 |
| After `cluster recover`, a copy of the agent's home reported in its original's place and acted before it had merged the standby. It refused a confirmed token, denied an account that then returned, and reused sequence numbers. | Load | 9bc32230 |
| A cut-off agent's unconfirmed revocation reached the coordinator before the merge, through a recovery or `studio share` in the stopped home. The successor then ended every account's token. | Load | 12790f0e |
| `mix export` failed if its stream broke. | Load | ed0039f1 |
| Since d13e0069, a standby that will not take over ends `studio events --follow` and `mix create --wait`, although the agent returns seconds later. | Load | Fixed in dd62d22a for the commands that wait. The others still fail at once, which the check counts as a violation. |
| A generator that was trained again from a replacement deposit named the replaced revision. | Load of the [deposits' check](promise-check-deposits.md) | 45954f49 |

## Exemptions

- **A disk image counts as its original.** With clones running beside their homes, 3 of 4,767 reads returned older values, a confirmed token was refused, and events
  were repeated. No revoked token worked. The counted runs start an image only in its original's place, after the takeover.
- A promotion may lose what it names, and ends all tokens if it has missed a revocation.
- An unanswered write may take effect at any later time. If both homes finish one local mix, the merge keeps the earlier time of its identical generator.
- No takeover is expected of a standby that is out of sync, or while a recovered cluster waits for both homes. Commands may fail then.
- Commands and workers follow only to an address that they have seen. A running copy can publish its own, which lasts up to 14 s after it stops, so the load waits for the right one.
- The page of a removed home links to the survivor instead of following it.
- A pair that is deleted between the agent's last scan and the takeover is not noticed, and its deposit serves, until `studio style adopt`. An event and the status say so.

## Wrong guesses

- A second one-time training looked like a lost file. The style had started from one that was no longer shared.
- Standbys seemed to fall out of sync during a takeover. The list described the previous agent.
- A mix seemed to lack its partner's terms. Its creation time is that of the coordinator's last tick, and the terms were removed just after it. Two drops seemed to lack a cause
  for the same reason. Both rules now take the time from the requester's history.
- A restarted worker did not find the successor, whose port was bound to one address and so received no broadcast.

## Not covered

Corrupt files, clock jumps, restores of the cluster or of a backup beside a standby, external trainers, real photos, and other operating systems.
