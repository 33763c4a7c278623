package server_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/coordinator/state/statepb"
)

// TestCrashAtEachStepOfACommitCommitsOnce crashes the leader while it handles the delta that completes the quorum.
func TestCrashAtEachStepOfACommitCommitsOnce(t *testing.T) {
	t.Parallel()
	hasVersion := func(mix *testMix, _ *testNode) bool { return mix.cohort[1].getView(mix).version == 1 }
	for name, step := range map[string]crashStep{
		"in the leader's log only": {
			injectFault: func(_ *testMix, leader *testNode) { leader.peerLink.setPartition(true) },
			isReached: func(_ *testMix, leader *testNode) bool {
				status := leader.GetStatus()
				return status.LastIndex > status.CommitIndex
			},
		},
		"committed and not applied": {isReached: hasVersion, injectFault: func(mix *testMix, leader *testNode) {
			leader.applyGate.Lock()
			mix.cluster.t.Cleanup(leader.applyGate.Unlock)
		}},
		"applied and not acknowledged": {
			isReached: hasVersion, injectFault: func(mix *testMix, _ *testNode) { mix.cohort[0].link.silenceConnections() },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const maxAttemptCount = 5
			for attempt := 1; !crashLeaderAtStep(t, step); attempt++ {
				require.Less(t, attempt, maxAttemptCount, "the leader never reached the step")
			}
		})
	}
}

// crashStep is a point in a commit. injectFault runs before the leader proposes the upload, and keeps it from going past that point.
type crashStep struct {
	injectFault func(*testMix, *testNode)
	isReached   func(*testMix, *testNode) bool
}

// crashLeaderAtStep checks the promises in any case. It returns false if the upload has missed the step, because a starved node has
// lost the leadership or the studio's connection beforehand.
func crashLeaderAtStep(t *testing.T, step crashStep) (isAtStep bool) {
	cluster, mix := startMix(t, 3, 2, smallDeltaBytes)
	mix.cohort[1].moveToNode(cluster.findNode(false))
	require.NoError(t, mix.uploadDelta(1, 1))
	leader := cluster.findNode(true)
	mix.cohort[0].moveToNode(leader)
	var isProposedByLeader atomic.Bool
	leader.interceptUpload(func() {
		isLeader := leader.GetStatus().IsLeader
		step.injectFault(mix, leader)
		isProposedByLeader.Store(isLeader)
	})
	result := make(chan error, 1)
	go func() { result <- mix.uploadDelta(0, 1) }()
	cluster.waitUntil(func() bool {
		isAtStep = isProposedByLeader.Load() && step.isReached(mix, leader)
		return isAtStep || len(result) > 0
	})
	go leader.stop()
	require.NoError(t, <-result)
	mix.runRounds(2, 2)
	mix.requireFullRounds(2)
	cluster.checkHistory()
	return isAtStep
}

// On the real clock, each pause of the process would add a tick.
func TestTicksDoNotAccumulateWhileNothingCommits(t *testing.T) {
	runOnSimulatedClock(t, countTicksOfAStalledNode)
}

func countTicksOfAStalledNode(t *testing.T) {
	cluster := startCluster(t, 1)
	node := cluster.nodes[0]
	var tickCount atomic.Int64
	node.applyDelay.Store(int64(time.Minute))
	node.interceptProposal.Store(new(func(encoded []byte) error {
		if command := new(statepb.Command); proto.Unmarshal(encoded, command) == nil && command.GetTick() != nil {
			tickCount.Add(1)
		}
		return nil
	}))
	cluster.waitUntil(func() bool { return !node.server.CanServe() })
	stalledCount := tickCount.Load()
	node.applyDelay.Store(0)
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
