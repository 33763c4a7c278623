# A Replacement that a survivor had only accepted left no evidence

accepted-replacement, a lead from the fix of review7-core/02, which was found by an independent tester (a model).

**How it showed.** On 7 processes of a524e2e, a second home recovered three nodes. One accepted the plan and crashed before its start. The other
two acknowledged a write and were lost. The first home then recovered the remaining five, and lost the write without a warning.

**Cause.** Only the home that ran the command recorded the plan.

## Fix

Before it confirms, each survivor other than Source syncs the plan's term, index, Source and voters. A plan starts only after every confirmation.
For a later plan, such a record is *unresolved* if its Source is not retained and no survivor's log has reached its term.

| The record | The later plan | Why |
|---|---|---|
| Its Source is retained, with an earlier log | Ignores it | Only that node could start it. |
| Unresolved, and a majority of its voters is lost | Warns | They may have committed alone. |
| Unresolved otherwise | Loses nothing, but retires the missing nodes | Every quorum includes a survivor, which has no such entry. But its Source may hold the new membership, which outranks the survivors' if it returns after a waiver. |

A node deletes the record once it has applied an entry of that epoch or a later one. It also does so when the record's Source, with the same
Raft ID, pings that it serves in an earlier epoch and has committed beyond the plan's index: it has not started, and `checkPlan` now refuses.
That keeps load6/04 fixed. The printed assertion again covers only recoveries that reached none of the survivors.

## Rejected

- *The home's rule, that any lost survivor is a risk.* It would roll back a healthy majority of five after a failed command.
- *An abort call.* A killed or disconnected command sends none.
- *Deleting the record when the old epoch commits again.* The others can do so without a suspended Source that has started.

## Cost

- One synced file per survivor and plan. If it is damaged, [a recovery warns](damaged-acceptance-discards-survivor.md).
- A false warning if a plan never started, and its Source and a majority of its voters are lost before that Source serves again. That needs a
  plan with three voters, or a survivor that was no voter. If only its Source is lost, the missing nodes copy the state needlessly.

## Tests

`TestAcceptedReplacementIsARiskOnlyIfItsQuorumIsLost` replaces the expected failure. It and
`TestRecoveryAllowsForAReplacementThatASurvivorOnlyAccepted` fail without the rule. `TestOnlyASourceThatServesWithoutTheReplacementResolvesIt`
pins the deletion, and `TestNodeConfirmsAPlanOnlyOnceItsAcceptanceIsDurable` fails each write of both kinds of record in turn.
`TestRecoveriesOfSeveralHomesLoseOnlyWhatTheyAnnounce` did not find the bug in 500 seeds without the rule.

On the 7 processes the second recovery now warns. The script of load6/04, adapted to 7 nodes and an interrupted Replacement, gives no warning.
