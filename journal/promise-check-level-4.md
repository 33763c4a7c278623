# Independent check of the promises at feature level 4

A model that wrote none of the code ran the unchanged programs as separate processes on 8 cores of one machine.

## Load with faults

Eight Go clients and five agents ran behind a proxy. Nodes were killed, paused, partitioned, emptied, rolled back, replaced and recovered.
Studios were killed, disconnected and lost their state. Checkers with their own codec and averaging compared the recorded calls with
the promises: acknowledged deltas survive, a version has one delta per member, versions never decrease, rounds are atomic, and consent holds.

| Commit | Nodes | Load | Node / studio faults | Records | Mixes | Violated rules |
|---|---|---|---|---|---|---|
| 7aaa769b | 3 | 70 s | 9 / 17 | 91467 | 428 | 0 |
| 7aaa769b | 5 | 70 s | 10 / 12 | 90181 | 451 | 0 |
| 7b3536ce | 3 | 50 s | 10 / 5 | 56112 | 246 | 0 |
| 7b3536ce | 3 | 30 s | 0 / 0 | 57078 | 254 | 0 |

On 7aaa769b, `simulate` completed 12 of 12 mixes without a violation, with a killed leader, and with all nodes killed and a disk rolled back.

## The recovery guide

Each case passed in its one run on 7aaa769b, with 3 nodes and 3 studios.

- Rolling and simultaneous restarts with every agent stopped needed no administrator.
- After SIGKILL of all nodes with one gone, the cluster waited. `cluster recover` was killed twice as it announced the seals. The third run succeeded, and a live mix completed.
- Two retired nodes that had suspended the survivor returned while it was stopped, with 2 of 3 studios pinned. They acknowledged nothing to a pinned studio, an unpinned studio or an unpinned administrator.
- A rolling upgrade from 88e3997 kept a generator's tensors and completed a live mix. A recovery then succeeded.

## Changed fault tests

The reviewed changes keep their assertions on lost writes. Most deleted tests covered the waiver and its records. These are less strict:

- The cluster test repeats `cluster recover` up to 50 times after any refusal, also without late messages. Before, a refusal failed the test unless a leader was elected.
- An episode runs one more recovery if any member is fenced at its end, which could hide a retired node that does not rejoin by itself.
- `TestRecoveryWarnsOfOneThatASurvivorNeverApplied` now expects a warning also where it forbade one.
- Four deleted tests checked that the command succeeds only once every survivor has applied the recovery. No test name shows a direct successor.

## Not covered

Loss of unsynchronized writes (SIGKILL keeps the page cache), corrupt or full node disks, restores from backups, the 40-studio scenarios,
stalled log readers, a cold start that witnesses release, and an interruption known to follow a durable seal. The checkers predate level 4 and
have no rules for [deposits](promise-check-deposits.md), private requesters or commit points. The review omitted `plan_test.go` and the stored-format tests, and compared deleted files by test name only.
