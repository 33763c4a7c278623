# Independent check of grants, list changes and damaged disks

A tester (a model) who wrote none of the code ran real nodes, agents, workers and trainers under load and faults, on a shared machine. The checker reads the commands' answers, the agents' histories,
the audit, the ledgers and the exported generators. It extends [that of the deposits](promise-check-deposits.md) to 78 rules and counters. In the later runs, `sketchmix verify` read the same histories.

## What the checker gained

- A grant precedes its use, follows the mix's approval, and obeys the list in force, a pause and a veto.
- No mix completes from an ended deposit, or from an origin with one.
- A shorter list drops the style from exactly the mixes that it forbids. After a first list, no later mix uses the earlier standing deposit.
- A confirmed approval holds, the ledger has each acknowledged upload, and a refresh has the added pairs of a partner without a standing deposit.

An earlier adaptation to level 5 was too lenient. Any later `studio share` excused a delivery to a removed studio, going from `all` to a list ended nothing, and a grant could follow its use. Its load also repeated
`--offline-use=false` with each list, which ends the deposits, so no grant ever met a changed list. All four are corrected.

Of 28 planted violations, each of two runs detected 27. One plant was then rewritten and detected, and the other, which the longer run detected, was missed in the short one.

## Results

| Load | Commit | Size | Violations |
|---|---|---|---|
| 5 nodes: kills, partitions, power losses, empty and old disks, recoveries, replacements, studios' rollbacks and joins | b98bf908 | 479 mixes, 56 faults | 0 |
| Also corrupt and full disks, and removals | With the first fix; 192c80fe | 654 mixes, 113 faults | 1 faint hatch |
| 3 nodes, 600 ms, connections cut inside messages, corrupt and full disks, a standby; 102 uploads above 32 KiB | b98bf908, 192c80fe | 219 mixes, 108 faults | 0 |
| 3 nodes, two standbys, mostly lists, approvals and grants; the last two with 200 kbit/s down | b98bf908 to 362a2866 | 740 mixes, 212 faults | 1 faint hatch, 1 live state after a veto, 1 older version |
| 3 nodes, the default faults | 192c80fe, 362a2866 | 672 mixes, 83 faults | 1 faint hatch |
| Nodes 300 ms apart, two agents of 2f407166 | With two fixes | 145 mixes, 43 faults | 0 |
| Designers' and owners' writes across takeovers | b98bf908 to 362a2866 | 74,509 entries, 31 timed takeovers of at most 14.4 s | 0 |
| A register on 3 and 5 nodes, with old and empty disks | b98bf908, 192c80fe | 1,317 writes, 7 recoveries | 0 |
| 58 damages of one node's files | b98bf908, 192c80fe | Twice | 0: the node returned by itself |
| Bursts with approvals at 700 and 1,500 ms | b98bf908, 192c80fe | 270 mixes | 0 failed commands |

Three alarms were the checker's own, and their rules were corrected: the second step of one `studio share` adds a name again, a standby waits after a recovery, and a process that regains the lease
repeats its last version.

## Finds

| Find | State |
|---|---|
| [A refresh got a partner's previous drawings through a grant](bugs/refresh-gets-previous-grant.md) | Fixed. Found by reading. |
| [A mix with a removed studio stayed a valid origin](bugs/removed-cohort-stays-origin.md) | Fixed. Found by reading. |
| `verify` reported a disclosure for a deposit that a first list had spared | Fixed by be23c84e. |
| The manual omitted that a shorter list ends the deposits of derived styles for everyone | Corrected. |
| [After a veto without an agent, the restarted agent showed the failed mix as waiting](bugs/veto-without-agent-shows-live-mix.md) | Fixed. |
| `studio mixes` at a studio with a standby showed an older version than an earlier command, once in 9,065 comparisons at 362a2866 | That record was deleted, and 67 further faults did not repeat it. [A cause with that symptom](bugs/cut-off-agent-shows-older-version.md) is fixed. |
| Pairs were added about 1 s before a takeover. The successors imported them only 100 s later, and a refresh meanwhile had the previous revision | Seen once. The homes were stale, most likely by a fault of the load: see below. |
| A requester can learn a partner's cross-hatch at 16 pixels with one direction faint, and without the mark `poor` | Open, a weakness of the method. In 30 trainings the weakest direction had 0.64 to 0.78 of the other's amplitude, and 0.53 with 2f407166. |

## A second reading

A developer (a model) read the record of the late import, and the three corrected rules.

**The late import** was no comparison of directories: neither home reported `data_copy_differs`. Both had lacked a committed decision for 30 s, so additions waited until the owner's next
`studio share`. A `studio pause` had been in progress while the load simulated a power loss of its home. The load kills only the agent and then swaps the disk, so the command could store and commit
the pause on the disk that was discarded. That is inferred from the times and logs, because the disks were not kept. On real processes, pairs that are added 1 s before a takeover are imported at once, also
after a pause in the stopped home. They wait, with the same problem, if that home's records are then rolled back.

| Corrected rule | Verdict |
|---|---|
| A process that regains the lease repeats its last version | It had come to allow any older version. `sketchmix verify` compares deliveries across processes, so the check as a whole stayed strict. A rule that allows only the repetition passes on the record. |
| The second step of `studio share` adds a name again | Slightly too lenient: a command that had failed for lack of an agent excused a delivery too. The stricter rule passes on the record. |
| A standby waits after a recovery | Too lenient. Any recovery from 10 s before the fault excused the takeover, even if the standby was in sync again. Only a recovery that begins after the load has seen it in sync may do so. |

With those three rules tightened, no command in a home during its power loss, and the fixes above, one run of the load of grants had 129 mixes, 53 faults and no violation.

## Not checked

Built-in deposits have at most 27 KB, so only live deltas exceeded 32 KiB. No run reached the hourly sweep, the lifetime of a grant, 30 days without contact or the limits on deposits. The record
cannot show A6, A8, A9, B6, the time bounds of B3 and C1, the order of C12, the raw protocol of D2 to D5, or the terms, credits and privacy of E11 to E16, E19 and E20.

## Repetition after the fixes

Both runs had all twelve loads and the tightened rules. At 05b0f8a5, one of 542 styles at 16 pixels was nearer to another style's spectrum than to its own (1.24 against 1.31). That matches
the faint cross-hatch of K4, but the sketch was not viewed. At 1b33ce64 no rule was violated: the three core loads had 697 mixes and 150 faults, and the longest of 11 takeovers took 12.6 s.
