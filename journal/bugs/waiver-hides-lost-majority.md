# `cluster recover` lost writes without a warning after an earlier waiver

review6-core/01, found by an independent tester (a model).

**How it showed.** On 5 nodes, a recovery by three started a waiver, and its followers crashed right after the election. The leader
acknowledged a write with two other nodes, one of them suspended. Those three were lost. A second recovery printed "the survivors hold
every acknowledged write" and lost the write. In a variant, a suspended survivor was counted after a membership of the new epoch had committed.

**Cause.** The plan leaves suspended voters out of a lost majority. A waiver counted every voter. The plan allowed only for the
record's survivors, and only until the first membership of the epoch.

## Fix

Lost voters count in every stage if the home has the record of a waiver, or if any survivor's term is in an epoch above 0.

Take the first committed entry that Source lacks. Unless a Replacement intervened, which has its own rule, a majority of one of the
plan's memberships acknowledged it, and no retained survivor did. Either the leader had no waiver, and then each of them is active or
resuming in one of those memberships. Or it had one, and then one of these holds:

| The waiver came from | Evidence |
|---|---|
| This home | Its record, which is durable before the start |
| Another home, and its start or its leader reached a survivor | That survivor's term |
| Another home, and a survivor accepted its plan | That survivor's [marker](accepted-waiver-leaves-no-evidence.md) |
| Another home, and it reached no survivor | None. The administrator asserts that this did not happen, as for a Replacement. |

The argument assumes nothing about whom a waiver counts or when it ends.

## Two related faults

Both were leads from reading the code. Unit tests show them; they were not reproduced on processes.

- **A waiver expires in ticks, so it outlasts a pause.** It then counted members that had been suspended since, whose reports a restarted
  node does not await. It now counts only survivors that were uncounted at the command's last `StartRecovery`. A leader drops each
  when it is active again, and a follower drops all at its first membership of the epoch. The waiver of reports needs no time limit:
  it rests on the assertion about the disk with which this run of the node started.
- **Concurrent commands can choose the same term,** and `StartRecovery` names a plan by its term. One could start the other's plan, which
  not all survivors had accepted, and whose record was absent or then deleted. A run of a node now accepts plans only in increasing
  epochs, apart from renewals. It reports the accepted term, so a repeated command chooses a later epoch whatever its clock says.

## Rejected

- *Only limiting the waiver to survivors.* A suspended survivor still counts after the first membership of the epoch.
- *Always counting suspended voters.* The loss of a second node of three during a suspension would fail every unfinished mix, although
  the survivor provably has every write.
- *Proving from the log that a suspension is later than the last waiver.* A membership does not record when a stage began.
- *Ending the waiver by the monotonic clock.* A process can pause after it has read the clock.

## Cost, and what remains

- Once a cluster has had a recovery, a later one warns whenever a majority of the voters is lost, even if some were suspended. That
  warning can be false, and it fails the unfinished mixes.
  That does not break B10, which applies only if the lost nodes were no majority.
- The command could end before a suspended survivor was active: see [the later fix](recovery-ends-before-resumption.md).
- Two concurrent commands can both be refused.
- The optional fields `AcceptedTerm` in a node's summary and `CreationTime` in a plan. Neither is stored.
- A waiver of 178d49d raised no term and wrote no record: see [the later fix](release-waiver-leaves-no-evidence.md).

## Tests

In `protocol/plan_test.go`, these fail without the fix: `TestLostMajorityIncludesSuspendedVotersAfterAnyWaiver`,
`TestWaiverCountsNoMissingVoterAndCoversNoLaterSuspension` and `TestNodeAcceptsOnePlanPerEpoch`. The last assertion of
`TestWaiverMayHaveCountedALostSuspendedVoter` required the wrong claim, and now requires the warning.
`TestReplacementThatNeverStartedCountsNoSuspendedVoter` pins a case without a warning. `model/override.pml` has no stages, so it
does not check this argument.

`TestRecoveriesLoseOnlyWhatTheyAnnounce` passes with 3,000 seeds, and the whole cluster test with 300. In all four variants of the script,
the write is no longer acknowledged, because the missing suspended node does not count, and the second recovery warns. A build whose waiver
still counts every voter acknowledges it and warns, in the two variants without a pause. The script of load6/04 passes on 3 and 5 nodes.

An independent tester (a model) judged the changed assertion as strict as the old one, and the adapted script as fair.
`TestWaiverOfAnotherClusterCountsNoSuspendedVoter` covers the comparison of `ClusterID` in `mayFollowWaiver`.
