# Independent check before the release

A model that wrote none of the code ran the unchanged program as separate processes on 8 cores of a busy machine. Each node, home and worker had its own
network namespace and ext4 image, so partitions dropped packets silently, and power losses dropped unsynchronized writes, on the nodes too. The clients used the commands,
the local API and package `client`. A checker that shares no code with the program compared their records and the agents' histories with 38 rules.
It was written anew, and does not reuse that of the [previous check](promise-check-final.md).

## Promises

| Promise | Rules on the record |
|---|---|
| An acknowledged round survives a minority's crash | Each acknowledged delta, delivered version, mix and final state is in the final audit. |
| At most one delta per member, and only from the cohort | Each contribution is that member's upload, in one round. Replayed uploads count once, and conflicting and foreign ones are refused. `verify` recomputes the versions, except across restores and recoveries. |
| No older version after a newer one | Deliveries ascend, a read includes what preceded it, and a version has one hash. |
| A round without a quorum, or an upload over budget, is refused whole | Clients send both on purpose. Neither enters a version. |
| No image or generator reaches the coordinator | A backup and a node's files contain no sampled pixels or generator weights, PNG header, file name or mix name. The same search finds the mixes' IDs. |
| A partner may sleep, and its withdrawal holds meanwhile | Mixes complete with every partner and a minority of the nodes off. No request, upload or delivery goes against a confirmed withdrawal, also one without an agent. No ended deposit is delivered, averaged or reused. |
| Mixes end, and stay | Each refusal, drop and failure has a cause. Names, deletions and final states persist, and a generator has exactly the remaining members and draws the same pixels. |
| Recoveries and restores, of the cluster or of a home, undo no restriction | The rules above apply across them. One number names one mix, and a retired majority that resumes acknowledges nothing to pinned studios. |
| A standby takes over, and nothing is lost or doubled | The successor answers within 30 s, or 45 s if the leader changes meanwhile. A removed token never works again. Each end and delivery has one event, and `events --follow` misses none. |
| The owner knows what has left | Each upload is in the ledger, and each delivery in `studio uses`. |
| Terms bind, and credits are right | A mix has the terms of its request, and no export or share exceeds them. A use ends within 8 s, and stays ended after SIGKILL. Credits equal the recorded sketches, exports and mixes, less the exempted losses. |
| 88e3997 upgrades one process at a time | All rules apply throughout, with live mixes and a fault before each node's upgrade. |

## Results on 0fc1100b

No rule was violated, and the rules detected all 85 violations that were planted in the records. The check took 590 s. Each load ran on 3 and on 5 nodes, with 4 or 5 agents and 16-pixel data.

| Load | Mixes | Node faults | Studio faults | Changes of sharing | Records |
|---|---|---|---|---|---|
| Deposits and live rounds, with 1,527 conflicting, foreign, oversized or lone uploads and 837 replays | 1,178 | 32 | 88 | 459 | 76,512 |
| 10 recoveries, 6 of them from a minority; 4 restores; 14 restored, older or lost homes | 1,039 | 16 | 35 | 509 | 59,277 |
| Standbys | 534 | 18 | 119 | 299 | 34,457 |
| Rolling upgrade, whose steps count as faults | 1,436 | 36 | 51 | 482 | 153,997 |

These include 22,869 acknowledged deltas, 4,214 deliveries, 1,954 reuses, 9,647 sketches and 1,359 exports. The median of 73 timed takeovers was 10.8 s, and the longest 22.2 s.

The same rules found no violation in these loads, which ran once on 10a05c2f and once on ef2555b1:

| Load | Mixes | Node faults | Faults of agents, workers and trainers |
|---|---|---|---|
| Real photos at 128 pixels, with workers that are killed, paused and cut off from the first import on | 214 | 14 | 164 |
| The same at 256 pixels | 267 | 15 | 154 |
| Remote external trainers, whose sketches show which heads they received | 438 | 11 | 97 |

On 10a05c2f, the deployment guide ran as written, and so did 34 further commands of a new designer and owner.

On 6e7b731a, all 35 scripts of unusual inputs passed, and 145 of the 161 scripts of earlier bugs. The other 16 have outdated setups. Adapted copies of 12 passed. Three passed after the
`studio sides` or `studio style release` that the agent asked for. One damages a file of events that no longer exists, and was not replaced.

## Bugs

The load found each of them. Each has a script that fails without the fix, and passes without its trigger.

| Bug | Fixed in |
|---|---|
| A request to share with all failed at a standby that was cut off from its agent. When the link returned, the agent applied it after a later, confirmed withdrawal, and a partner received the style. The earlier checks exempted late unanswered writes. | 8c9f6600, and 0fc1100b for a `base_tag` that a repeated withdrawal left equal |
| After a recovery from a minority, one number named two mixes. The survivor's log had an uncommitted mix of deposits, whose number the lost majority had given to another. | 6ecdcadf |
| `verify` reported `missing-row` for a correct mix of a private requester and a partner of 88e3997. | 2c1b56c8 |

## Rules and loads that were wrong

Each of these failed a run, and was corrected after the record had explained it.

- A request above a partner's largest share is refused by its terms, and a sketch is refused just after a restart, until the external trainer has reconnected.
- An agent that merges its other home's records delivers its latest version again. Only an older version is a violation there.
- The audit lists the deltas of a refused round. An upload that was refused for its commit point can be accepted when it is repeated.
- A cut-off home shows its owner events that the successor lacks or numbers differently.
- After a recovery from a minority, the cluster accepts requests under a lost restriction until the owner's agent repeats it. Deliveries are not exempt, and there was none.
- A restored home shows older states until it connects, and its mixes wait until the owner repeats the present sharing.
- One takeover took 35.7 s, with four elections and stalled disks at a load average of 150. The limit was 30 s throughout, and is now the commands' 45 s after an election. The images have since been in memory.
- The load remounted a disk before its shutdown had ended, and left some partitions in place.

## Changed tests

The changes since 10a05c2f were read, and no bug was seeded. No fault test lost an assertion or changed its faults. These are less strict in one respect:

| Test | Change |
|---|---|
| The agent's tests (e942e7de) | The timeout bounds each call, and no longer all calls of a test together. |
| The privacy audit (f4305ca6) | It accepts a reconnection's lists, with at most one integer per mix in each. A new test rejects longer ones. |
| `TestMixOfAPartnersDeletedNamedStyleIsRefused` (f4305ca6) | It waits for the refusal, which can come one scan after the offer has ended. |

`TestTeacherDoesNotMemorizeALogoOfOneDrawing` has other pairs and a second logo, and the same limit.

## Further exemptions

- What only a lost majority or a discarded cluster acknowledged may be lost. A lost or older home may lose names, generators, events, ledger entries and its unreported credits.
- A studio's fault may lose the credits of its last 3 s of sketches. During the upgrade, mix counts have only an upper bound.
- An unanswered rename may apply later. The end of a use is due only after 8 s without a fault of the nodes or the holder.

## Not covered

Browsers, approvals, vetoes, hooks, changes of membership, promotions, copies of a running home, a restore or recovery beside a standby, `studio ledger` and `studio backup` during a takeover,
corrupt or full disks, clock jumps, certificates, shaped links, more than 9 studios, separate machines and other operating systems. The scripts of earlier bugs cover some of these without load.
The checker trusts the agents' histories and does not decode payloads. The search at the coordinator finds only verbatim copies.
