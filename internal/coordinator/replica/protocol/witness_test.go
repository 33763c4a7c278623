package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/common/generation"
)

func newWitnessedNode(t *testing.T) restartedNode {
	node := newRestartedNode(t, "abc")
	set := map[string]string{"milan": "key", "oslo": "key", "paris": "key"}
	node.config.GetWitnesses = func() generation.Witnesses { return generation.Witnesses{Sets: [2]map[string]string{set, set}} }
	return node
}

func TestColdStartBesideASilentMemberNeedsMostWitnesses(t *testing.T) {
	node := newWitnessedNode(t)
	require.Zero(t, node.GetStatus().WitnessNonce, "before the last report")
	node.receiveReport("b", 2, node.last, getMemberID("c"))
	nonce := node.GetStatus().WitnessNonce
	node.HandleTestimony("milan", "key", Generation{}, nonce)
	node.HandleTestimony("milan", "key", Generation{}, nonce)
	node.HandleTestimony("unknown", "key", Generation{}, nonce)
	node.HandleTestimony("oslo", "key", Generation{}, nonce+1)
	node.HandleTestimony("oslo", "key", Generation{PromotionCount: 1}, nonce)
	node.advanceClock(10 * minuteTicks)
	require.False(t, node.isVerified())
	wait := node.GetStatus().Wait
	require.Contains(t, wait.Description, "waits for c, or for 1 more of 3 studios")
	require.Contains(t, wait.Remedy, "(oslo, paris), or else run `sketchmix cluster recover`")

	node.HandleTestimony("paris", "key", Generation{}, nonce)
	node.advanceClock(1)
	require.True(t, node.isVerified())
}

func TestOrdinaryRestartNeedsNoWitness(t *testing.T) {
	node := newWitnessedNode(t)
	node.receiveReport("b", 2, node.last, getMemberID("c"))
	node.receiveReport("c", 2, node.last)
	require.True(t, node.isVerified(), "with all members")

	node = newWitnessedNode(t)
	node.recovery.incarnations["b"] = 0
	node.HandleMessage(Message{From: "b", ClusterID: "test", Report: &RecoveryReport{
		Nonce: node.getNonce(), ID: 2, Term: 2, Last: node.last, SuspendedIDs: []uint64{3}, IsVerified: true,
	}})
	require.True(t, node.isVerified(), "beside a running voter")
}

func TestSuspendedMemberWithoutDataCountsAsSilent(t *testing.T) {
	node := newWitnessedNode(t)
	node.receiveReport("b", 2, node.last, getMemberID("c"))
	node.receiveReport("c", 0, Position{})
	node.advanceClock(minuteTicks)
	require.Equal(t, WaitForWitnesses, node.GetStatus().Wait.Cause)
}
