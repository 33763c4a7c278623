# `cluster recover` lost writes, made two leaders or hung

IDs: replica/07 (and 07b), replica/04, membership/01 = membership/06, membership/07, membership/08, replica/05, replica/08.
Each was found by an independent tester (a model), on separate processes.

| ID | How it showed | Cause |
|---|---|---|
| replica/07 | An outdated survivor led, and the one with the writes was dropped | Each survivor removed the retired IDs from its own old configuration |
| replica/04 | Returning nodes formed a second cluster | They compared the survivor's membership with their join by index only |
| membership/01 = membership/06 | After a failed command, 2 of 5 nodes were a quorum, or the repetition hung | The first survivor acted alone, in memory, for the rest of its run |
| membership/07 | A second recovery discarded the first and said that nothing was lost | Nothing remembered the first, and both chose term 2^20 |
| membership/08 | The plan omitted the node with the writes | Memberships were compared by index only |
| replica/05 | Success without any effect | The command trusted a `can_serve` that lags by 2.4 s |
| replica/08 | A hang | A learner set the floor and could not be elected |

## Fix

The in-memory quorum is gone. One function, `BuildRecoveryPlan`, builds a plan from all answering nodes, for the command and the
cluster test alike.

1. Every survivor accepts the plan and leaves Raft for 5 s, which is no more than a pause. The start is also bounded by the monotonic
   clock, because a stopped process counts no ticks.
2. The home records the plan in `identity/recoveries.json`.
3. A majority only waives reports. Otherwise the most current survivor commits a new membership in one write. The term is above
   the survivors' terms, the home's records and the Unix time multiplied by 2^20, so a recovery from another home ranks later too.
4. Success needs an applied entry of a later term.

A node's identity now holds the term of its join.

## Rejected

- *The one-write membership for a majority too.* If the source fails just after that write, the others can continue the old history
  and lose it when the source returns. The waiver is plain Raft and has no such window. Without a majority the window remains, but
  it needs the retired nodes to be started against the command's instruction.
- *A waiver whenever the survivors are a majority.* Writing the model showed that the sole voter of an earlier recovery then keeps its
  Raft ID and its own history. A plan with any risk now retires the missing nodes.
- *Calling a membership foreign if the last entry has a later term and a lower index.* That entry may be uncommitted (figure 8 of
  the Raft paper), so only applied entries count.

## Tests

`TestRecoveriesLoseOnlyWhatTheyAnnounce` runs interrupted and repeated commands with membership changes between them. Ported to commit
178d49d, it fails in 37 of 60 seeds. On the new code it found that a survivor refused to start once the others had elected a leader. `protocol/plan_test.go` and `admin/recover_test.go` pin the single
rules. In `model/override.pml`, removing any of five rules gives a counterexample. The scripts of all IDs pass.

## Cost

Format version 4 of the data directory. `OverrideRecovery` is replaced by `AcceptRecovery` and `StartRecovery`, so the command and
the survivors must run this release. The home must be writable. Terms have 16 digits after a recovery.
