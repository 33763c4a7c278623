package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const minuteTicks = 60 * ticksPerSecond

// runDetector reports the same proposal ages for tickCount, and returns the last result. The node's own age is the first.
func runDetector(detector *lagDetector, tickCount uint64, agesMs ...uint64) (isLagging bool) {
	var ageTicks []uint64
	for _, ageMs := range agesMs {
		ageTicks = append(ageTicks, ageMs*ticksPerSecond/1000)
	}
	for range tickCount {
		detector.updateState(0, ageTicks[0], ageTicks[1:])
	}
	return detector.isLagging()
}

func TestNodeLagsOnlyRelativeToItsPeers(t *testing.T) {
	for name, testCase := range map[string]struct {
		agesMs    []uint64
		isLagging bool
	}{
		"one slow node":                    {[]uint64{2500, 20, 400}, true},
		"two slow nodes of five":           {[]uint64{2500, 2500, 20, 20, 20}, true},
		"the only healthy peer is current": {[]uint64{2500, 20}, true},
		"two very slow nodes of three":     {[]uint64{15_000, 15_000, 20}, true},
		"a short delay":                    {[]uint64{1900, 0, 0}, false},
		"an overloaded cluster":            {[]uint64{25_000, 20_000, 9000}, false},
		"an overloaded cluster, one idle":  {[]uint64{5000, 5000, 0}, false},
		"no healthy peer":                  {[]uint64{25_000}, false},
	} {
		require.Equal(t, testCase.isLagging, runDetector(new(lagDetector), minuteTicks, testCase.agesMs...), name)
	}
}

func TestLagNeedsConfirmationAndDoesNotFlap(t *testing.T) {
	detector := new(lagDetector)
	for range 3 {
		require.False(t, runDetector(detector, lagConfirmationTicks, 2300, 0, 0))
		require.False(t, runDetector(detector, 1, 0, 0, 0))
	}
	require.True(t, runDetector(detector, 2*lagConfirmationTicks, 2300, 0, 0))
	require.True(t, runDetector(detector, minuteTicks, 1500, 600, 600))
	require.False(t, runDetector(detector, 1, 900, 0, 0), "the node has caught up")
	require.True(t, runDetector(detector, 2*lagConfirmationTicks, 2300, 0, 0))
	require.False(t, runDetector(detector, 1, 2300, 2000, 2000), "the peers have become as slow")
}

func TestNodeKeepsUpOnlyWithProgressAndWithoutAFasterPeer(t *testing.T) {
	detector := new(lagDetector)
	isKeepingUp := func(appliedIndex, peerAgeTicks uint64) bool {
		detector.updateState(appliedIndex, 3*ticksPerSecond, []uint64{peerAgeTicks})
		return detector.isKeepingUp()
	}
	for range idleTimeoutTicks {
		require.True(t, isKeepingUp(1, 2*ticksPerSecond))
	}
	require.False(t, isKeepingUp(1, 2*ticksPerSecond), "nothing is applied")
	require.True(t, isKeepingUp(2, 2*ticksPerSecond))
	require.False(t, isKeepingUp(2, 0), "only the peer's proposals are applied")
}

func TestNodeLagsOnlyRelativeToHealthyPeers(t *testing.T) {
	for _, canPeersServe := range []bool{false, true} {
		node := newRestartedNode(t, "abc")
		node.proposals.sent = []sentBatch{{requests: []*Request{{deadlineTick: minuteTicks}}}}
		for range 2 * (lagTicks + lagConfirmationTicks) {
			for _, peer := range []string{"b", "c"} {
				node.HandleMessage(Message{From: peer, ClusterID: "test", Ping: &Ping{CanServe: canPeersServe}})
			}
			node.advanceClock(1)
		}
		require.Equal(t, canPeersServe, node.health.lag.isLagging())
	}
}
