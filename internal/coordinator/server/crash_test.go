package server_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// TestCrashAtEachStepOfACommitCommitsOnce crashes the leader while it handles the delta that completes the quorum.
func TestCrashAtEachStepOfACommitCommitsOnce(t *testing.T) {
	t.Parallel()
	isLogged := func(node *testNode) bool {
		status := node.GetStatus()
		return status.LastIndex > status.CommitIndex
	}
	// Each step prepares the leader, and returns the condition under which it crashes.
	for name, prepareLeader := range map[string]func(*testMix, *testNode) func() bool{
		"in the leader's log only": func(_ *testMix, leader *testNode) func() bool {
			isProposed := leader.interceptUpload(func() { leader.peerLink.setPartition(true) })
			return func() bool { return isProposed.Load() && isLogged(leader) }
		},
		"committed and not applied": func(mix *testMix, leader *testNode) func() bool {
			isLocked := leader.interceptUpload(leader.applyGate.Lock)
			mix.cluster.t.Cleanup(func() {
				if isLocked.Load() {
					leader.applyGate.Unlock()
				}
			})
			return func() bool { return mix.cohort[1].getView(mix).version == 1 }
		},
		"applied and not acknowledged": func(mix *testMix, leader *testNode) func() bool {
			leader.interceptUpload(mix.cohort[0].link.silenceConnections)
			return func() bool { return mix.cohort[1].getView(mix).version == 1 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, mix := startMix(t, 3, 2, smallDeltaBytes)
			leader := cluster.findNode(true)
			mix.cohort[0].moveToNode(leader)
			mix.cohort[1].moveToNode(cluster.findNode(false))
			require.NoError(t, mix.uploadDelta(1, 1))
			shouldCrash := prepareLeader(mix, leader)
			result := make(chan error, 1)
			go func() { result <- mix.uploadDelta(0, 1) }()
			cluster.waitUntil(shouldCrash)
			go leader.stop()
			require.NoError(t, <-result)
			mix.runRounds(2, 2)
			mix.requireFullRounds(2)
			cluster.checkHistory()
		})
	}
}

func TestTicksDoNotAccumulateWhileNothingCommits(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1)
	node := cluster.nodes[0]
	var tickCount atomic.Int64
	node.applyGate.Lock()
	node.interceptProposal.Store(new(func(encoded []byte) error {
		if command := new(statepb.Command); proto.Unmarshal(encoded, command) == nil && command.GetTick() != nil {
			tickCount.Add(1)
		}
		return nil
	}))
	cluster.waitUntil(func() bool { return !node.server.CanServe() })
	stalledCount := tickCount.Load()
	node.applyGate.Unlock()
	require.LessOrEqual(t, stalledCount, int64(1))
	cluster.waitUntil(func() bool { return tickCount.Load() > stalledCount+1 })
}

// interceptUpload calls action before the node proposes its next upload, and reports whether it has.
func (n *testNode) interceptUpload(action func()) *atomic.Bool {
	hasActed := new(atomic.Bool)
	n.interceptProposal.Store(new(func(encoded []byte) error {
		command := new(statepb.Command)
		if proto.Unmarshal(encoded, command) == nil && command.GetUpload() != nil && !hasActed.Swap(true) {
			action()
		}
		return nil
	}))
	return hasActed
}
