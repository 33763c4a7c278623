# Independent check of all promises

A model that wrote none of the code ran the unchanged program as separate processes, on one 32-core machine at a load average of 140 to 350, with
16-pixel data. It recorded each request with its answer, and checked the record against the promises. The checks of
[deposits](promise-check-deposits.md), [takeovers](promise-check-takeovers.md) and [live rounds](promise-check-level-4.md) describe the earlier rules and their exemptions.

## Promises

| Promise | Rules on the record |
|---|---|
| An acknowledged round survives a minority's crash | Each acknowledged delta is in its round's receipt, and each acknowledged mix and invitation in the final audit trail. A replay of the log gives the same state. |
| At most one delta per member, and only from the cohort | Each contribution is its member's upload. The checker recomputes the versions of its own clients' live rounds, and `verify` those of deposits. |
| No older version after a newer one | Deliveries ascend, and each read includes all that preceded it, also from a cut-off node. |
| A round without a quorum, or an upload over budget, is refused whole | Each version has its quorum, and no refused delta is in a receipt. |
| No image or generator reaches the coordinator | Neither a backup nor a node's files contain sampled pixels, image bytes, generator weights, file names or mix names. The same search finds the mixes' IDs. |
| A partner may sleep, and its confirmed withdrawal holds meanwhile | Mixes complete with every partner and a minority of the nodes dead. No ended deposit is delivered, averaged or reused, and the owner lists each delivery. |
| A recovery loses nothing unless it warns, and retired nodes acknowledge nothing | A majority suspends the survivors and is lost. Once most studios have pinned the recovery, it returns alone, first to two studios and an administrator without a pin. Half of the commands are killed while they seal. |
| A restore of the cluster or a home undoes no confirmed restriction | The rules of deposits and terms apply across both, and no mix number names two mixes. |
| A standby takes over within 30 s, and nothing is lost or doubled | The rules of takeovers, with real losses of unsynchronized writes. Exports are credited once. |
| 88e3997 upgrades one process at a time | All rules of live rounds apply throughout, with that release's Go and Python clients and a fault before each node's upgrade. An earlier generator draws the same pixels, and its refresh completes from a sleeping partner's deposit. |
| Terms bind | A mix has the terms of its request, and stricter ones drop the style. No export or share exceeds them, also in a `partial` mix. A use ends after a withdrawal, and stays ended after SIGKILL. |
| Credits are right | They equal the recorded sketches, exports and mixes, less at most the documented losses. The owner and the administrator see the same. |

## Results on f5cd0d9e

No rule was violated. The whole check took 577 s. A further run of the deposits and recoveries, on 194cab52, violated one rule once, by the last bug below.

| Load | Nodes | Mixes | Node faults | Studios' faults and decisions | Records |
|---|---|---|---|---|---|
| Deposits, membership and older homes | 3, 3, 5 | 540 | 37 | 113 | 31,680 |
| Recoveries and restores: 11, with 4 returns of a retired majority | 3, 5, 5 | 617 | 14 | 79 | 29,909 |
| Live rounds | 3, 5 | 322 | 13 | 19 | 97,094 |
| Rolling upgrade, whose steps count as faults | 3, 5 | 500 | 26 | 37 | 131,664 |
| Terms and credits: 2,243 sketches | 3, 5 | 259 | 17 | 154 | 5,111 |
| Takeovers: 339, in seven consortia | 3 or 5 | 805 | 58 | 414 | 101,097 |

The median takeover took 11.2 s, and the longest 17.2 s, or 26.0 s during a node's fault. All 103 scripted cases passed.

The rules detected all 141 violations that were planted in the records. With real processes, retired nodes that return before any studio has a pin
violated five rules, with 135 answers. The guide forbids that order.

On 5018a8ee, 145 of the 161 scripts of earlier bugs passed unchanged. The other 16 assume what has since changed, such as the default model, a file's name or
the feature level. Adapted copies passed, 13 on f5cd0d9e and the three slow ones on 2e8d1696. So did 34 of the 35 scripts of unusual inputs on that commit, and the
last with a longer timeout than its 60 s.

## Bugs

| Bug | Found by | Fixed in |
|---|---|---|
| After a recovery that warned, with several live mixes, `Apply` hashed a map in random order. A restarted survivor then refused what it had confirmed: a withdrawal was undone, a complete mix waited again, and numbers named other mixes. Two survivors diverged and served nothing. | The first load that recovered from a minority. The earlier ones had only lossless recoveries. | 504c27b9 |
| Without an agent, an unconfirmed `studio share none --style NAME` asked to be repeated. The repetition said that no such style was shared, while partners still received its deposit. | Load | 5018a8ee |
| A partner that was killed just after a mix had used its deposit could lose that `style_delivered` event, although `studio uses` listed the delivery. The mix's summary had been written before its unsynchronized record and event. | Load on 194cab52, in 1 of 1,385 deliveries. A script then lost 2 to 9 of about 570 events in each of 4 runs. | Fixed: a summary waits until the events of its mix are durable. The script passes. |

## Rules and probes that were wrong

Each of these failed a run, which was then explained from its record. The first complete run, on ea9347f4, failed by the last three.

- The rules of live rounds counted a private requester in the quorum. They now omit it, and require that it contributes nothing.
- A missing generator's explanation was read as a refusal by terms, and the warning of an interrupted `cluster recover` was not read at all.
- A node that was added after the upgrade ran 88e3997.
- A home repeats the restrictions that a cluster has lost, but no widening. The earlier list is then in force again, so it can drop the studio from a mix, and a longer list ends no deposit.
- A second probe of a successor timed out after 2 s, although clients had its answers 16 s after the fault.
- The final audit was the first read of a block that the load had corrupted. The node refused it and copied the state again, as documented.

One gap went the other way: a refused mix with sleeping partners was skipped, and is now a violation.

## Changed tests

| Test | Seeded bug | Verdict |
|---|---|---|
| `TestNewDrawingIsSharedAfterAnyHistory` | A hold after any pair's disappearance | It had become weaker, because it waited 7 days after every history, and passed. Since 4101668c only 17 of 100 histories wait, and it fails. |
| The listings of deposit keys (008d8dc4) | A join keeps the published key; a key is stored for another studio; an ended key's wrapped keys stay | As strict: each fails a test. `TestRequesterThatJoinsAgainGetsTheLatestDeposit` now covers only a list, and a scripted case the group key. |
| `TestPagesSetAndFollowTerms` | The export button ignores terms | As strict: it fails. Its new wait also needs the generator. |
| The rule of replacements (3195a561) | None; it was read | Stricter than before. A status has no digest of an earlier replacement, so `verify` accepts that by its revision. |

The fault tests that changed between b3a350fb and 194cab52 were read, and keep their assertions.

## Further exemptions

- What was acknowledged between a backup and its restore, or only by a lost majority, may be lost. So may a departure that no administrator's home has seen.
- A use may end 8 s after a withdrawal instead of 5 s, counted without faults, and a crash may lose 3 s of sketches instead of 2 s.
- The end of a use is not checked for 30 s after a restore of the cluster, or until a rolled-back home has connected.
- An agent may refuse to start while `studio share` has its stopped home open.

## Not covered

Real photos, sizes above 16 pixels, more than 13 studios, separate machines, other operating systems, clock jumps, expiring certificates, `--new-authority` under load, remote trainers,
and the pages except at a takeover. The search at the coordinator finds only verbatim copies, and [leakage](leakage.md) measures the rest. Only the takeovers lose unsynchronized writes.
