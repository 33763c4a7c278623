# A completed recovery of 178d49d rolled back five of seven nodes

review10-core/04, found by an independent tester (a model). A regression of [an earlier fix](release-waiver-leaves-no-evidence.md). Partly open.

**How it showed.** Three of seven nodes recovered under 178d49d, and all became healthy. Five were later upgraded and recovered, with a false
warning and a rollback.

**Cause.** The plan took every term of such a recovery as a sign of a quorum of two.

**Fix.** That release retired only voters, so a member that was a learner in the recovery's epoch counts in every quorum once it is promoted.
A node whose log ends in such an epoch lists those learners at its start. The plan does not warn if at least as many of them survive as voters
as members are lost. Only a promotion in the term of a retirement counts. It shows that the retirements were complete, and before that a repeated
recovery of 178d49d began no new epoch.

**Rejected.**

- *Trusting a majority that has entries of the epoch.* After a failed recovery of 178d49d, a leader of all members can write such entries while
  two followers keep the smaller quorum in memory. A loss would then be silent.
- *The position in `identity.json`.* That release stores no term there, and also sets the index for a node that recovers under its old Raft ID.

**Open.** If every survivor's log has dropped the joins, or the leader changed before them, the plan still warns.
That ends at feature level 3.

**Cost.** Such a node reads its retained log once more at each start. The optional field `ReleaseLearnerEpochs` of the summary is not stored.

**Tests.** `TestVotersPromotedSinceAReleaseRecoveryCountInItsQuorums`, and the expected failure `TestCompletedReleaseRecoveryIsNoRiskAfterLogTruncation`.
