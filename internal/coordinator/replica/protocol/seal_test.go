package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// requireSeal requires that the node confirms the seal of plan, and only once it is durable.
func (n restartedNode) requireSeal(t *testing.T, plan RecoveryPlan) (isLogChanged bool) {
	n.SealRecovery(&Request{}, plan)
	effects := n.TakeEffects()
	require.Empty(t, effects.Completions)
	require.Equal(t, plan.Seal, effects.Append.Seal)
	n.HandleAppended()
	completion := n.TakeEffects().Completions[0]
	require.NoError(t, completion.Err)
	return completion.Result.(bool)
}

func newVerifiedNode(t *testing.T) restartedNode {
	node := newRestartedNode(t, "abc")
	node.receiveReport("b", 2, node.last)
	node.receiveReport("c", 2, node.last)
	return node
}

func TestSealedNodeNeverTakesPartInAnEarlierEpoch(t *testing.T) {
	node := newVerifiedNode(t)
	plan := requirePlan(t, nil, node.GetStatus().Log)
	require.False(t, node.requireSeal(t, plan))
	node.advanceClock(10 * minuteTicks)
	node.receiveRaft("test", raftpb.MsgApp, 3, node.last, 0)
	node.receiveRaft("test", raftpb.MsgVote, plan.Term+1, node.last, 0)
	node.HandleMessage(Message{From: "b", ClusterID: "test", Query: &RecoveryQuery{}})
	require.Empty(t, node.takeMessages())
	require.Equal(t, WaitForGeneration, node.GetStatus().Wait.Cause)

	node.receiveMembership(buildMembership(Position{3, 9}, "bc"))
	require.NoError(t, node.TakeEffects().Err, "an earlier epoch cannot remove the node")
	node.receiveMembership(buildMembership(Position{plan.Term, 3}, "ab"))
	require.False(t, node.GetStatus().Log.IsFenced())
}

func TestOnlyTheLatestSealedPlanStarts(t *testing.T) {
	node := newRestartedNode(t, "abc")
	first, concurrent := requirePlan(t, nil, node.GetStatus().Log), requirePlan(t, nil, node.GetStatus().Log)
	node.requireSeal(t, first)
	require.ErrorContains(t, node.CheckRecovery(concurrent), "another recovery")
	repeated := requirePlan(t, nil, node.GetStatus().Log)
	node.requireSeal(t, repeated)
	require.ErrorIs(t, node.StartRecovery(first), ErrNotSealed)
	require.NoError(t, node.StartRecovery(repeated))
}

func TestNodeWithALeaderIsSealedOnlyBesideAFencedSurvivor(t *testing.T) {
	node := newVerifiedNode(t)
	survivors := []LogSummary{node.GetStatus().Log, node.GetStatus().Log}
	survivors[1].Name, survivors[1].ID = "c", 3
	node.receiveRaft("test", raftpb.MsgHeartbeat, 2, Position{}, 0)
	node.takeMessages()
	require.ErrorContains(t, node.CheckRecovery(requirePlan(t, nil, survivors...)), "has had a leader")
	survivors[1].Seal.Epoch = 5
	require.True(t, node.requireSeal(t, requirePlan(t, nil, survivors...)))
	require.Empty(t, node.GetStatus().LeaderName)
}

func TestLateHeartbeatAfterTheCheckDoesNotPreventTheSeal(t *testing.T) {
	node := newVerifiedNode(t)
	plan := requirePlan(t, nil, node.GetStatus().Log)
	require.NoError(t, node.CheckRecovery(plan))
	node.receiveRaft("test", raftpb.MsgHeartbeat, 2, Position{}, 0)
	node.takeMessages()
	require.True(t, node.requireSeal(t, plan))
}

func TestPinOfALaterEpochSealsTheNodeAndIsARisk(t *testing.T) {
	node := newVerifiedNode(t)
	node.HandlePin(Generation{Epoch: 9}, "c")
	require.EqualValues(t, 9, node.TakeEffects().Append.Seal.Epoch)
	node.HandleAppended()
	require.True(t, node.isSealed())
	survivors := []LogSummary{node.GetStatus().Log, node.GetStatus().Log}
	survivors[1].Name, survivors[1].ID = "b", 2
	plan := requirePlan(t, nil, survivors...)
	require.Len(t, plan.Risks, 1)
	require.EqualValues(t, 10, plan.Seal.Epoch)
}

func TestNodeThatLacksAPinnedPromotionVotesAndDoesNotServe(t *testing.T) {
	node := newVerifiedNode(t)
	node.recovery.phase = phaseRecovered
	node.HandlePin(Generation{PromotionCount: 1}, "c")
	require.True(t, node.isVoteGranted("test", 3, node.last))
	node.receiveRaft("test", raftpb.MsgHeartbeat, 3, Position{}, 0)
	node.takeMessages()
	require.False(t, node.GetStatus().CanServe)
	promoted := buildMembership(node.last, "abcd")
	promoted.PromotionCount = 1
	node.receiveMembership(promoted)
	require.True(t, node.GetStatus().CanServe)
}

func TestPromotionsAreCountedOnlyOnceAllMembersDoSo(t *testing.T) {
	for version, expectedCount := range map[uint32]uint64{2: 0, Version: 1} {
		membership := buildMembership(Position{1, 1}, "abc")
		membership.Version = version
		next, _ := membership.applyChange(MemberChange{BaseIndex: 1, Member: Member{Peer: Peer{Name: "d"}, ID: 4, IsVoter: true}})
		require.Equal(t, expectedCount, next.PromotionCount)
	}
}

func TestReplayingSurvivorIgnoresAnEarlierRecovery(t *testing.T) {
	later, earlier := buildMembership(Position{2 * termsPerEpoch, 9}, "a"), buildMembership(Position{termsPerEpoch, 1}, "abc")
	earlier.Members[0].ID = 0
	informed, replaying := newInformedNode(t, "abc", later), newRestartedNode(t, "abc")
	replaying.members.unapplied = []Membership{later}
	for name, node := range map[string]restartedNode{"known to the home": informed, "only in the log": replaying} {
		node.receiveMembership(earlier)
		require.NoError(t, node.TakeEffects().Err, name)
	}
}
