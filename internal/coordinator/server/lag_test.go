package server

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/coordinator/replica"
)

// unhealthyAgeMs marks a peer that is down.
const unhealthyAgeMs = -1

// runDetector reports the same proposal ages for duration, and returns the last result. The node's own age is the first.
func runDetector(detector *lagDetector, duration time.Duration, agesMs ...int) (isLagging bool) {
	status := replica.Status{Name: "0"}
	for i, ageMs := range agesMs {
		status.Members = append(status.Members, replica.MemberStatus{
			Peer: replica.Peer{Name: fmt.Sprint(i)}, IsHealthy: ageMs != unhealthyAgeMs, ProposalAge: time.Duration(ageMs) * time.Millisecond,
		})
	}
	for range duration / maintenanceInterval {
		isLagging, _ = detector.updateState(status)
	}
	return isLagging
}

func TestNodeLagsOnlyRelativeToItsPeers(t *testing.T) {
	for name, testCase := range map[string]struct {
		agesMs    []int
		isLagging bool
	}{
		"one slow node":                    {[]int{2500, 20, 400}, true},
		"two slow nodes of five":           {[]int{2500, 2500, 20, 20, 20}, true},
		"the only healthy peer is current": {[]int{2500, 20, unhealthyAgeMs}, true},
		"two very slow nodes of three":     {[]int{15_000, 15_000, 20}, true},
		"a short delay":                    {[]int{1900, 0, 0}, false},
		"an overloaded cluster":            {[]int{25_000, 20_000, 9000}, false},
		"an overloaded cluster, one idle":  {[]int{5000, 5000, 0}, false},
		"a saturated single node":          {[]int{25_000}, false},
		"no healthy peer":                  {[]int{25_000, unhealthyAgeMs, unhealthyAgeMs}, false},
	} {
		require.Equal(t, testCase.isLagging, runDetector(new(lagDetector), time.Minute, testCase.agesMs...), name)
	}
}

func TestLagNeedsConfirmationAndDoesNotFlap(t *testing.T) {
	detector := new(lagDetector)
	for range 3 {
		require.False(t, runDetector(detector, lagConfirmationDelay, 2300, 0, 0))
		require.False(t, runDetector(detector, maintenanceInterval, 0, 0, 0))
	}
	require.True(t, runDetector(detector, 2*lagConfirmationDelay, 2300, 0, 0))
	require.True(t, runDetector(detector, time.Minute, 1500, 600, 600))
	require.False(t, runDetector(detector, maintenanceInterval, 900, 0, 0), "the node has caught up")
	require.True(t, runDetector(detector, 2*lagConfirmationDelay, 2300, 0, 0))
	require.False(t, runDetector(detector, maintenanceInterval, 2300, 2000, 2000), "the peers have become as slow")
}

func TestNodeKeepsUpOnlyWithProgressAndWithoutAFasterPeer(t *testing.T) {
	detector := new(lagDetector)
	status := replica.Status{Name: "own", CanServe: true, Members: []replica.MemberStatus{
		{Peer: replica.Peer{Name: "own"}, ProposalAge: 3 * time.Second}, {IsHealthy: true, ProposalAge: 2 * time.Second},
	}}
	isKeepingUp := func() bool {
		_, result := detector.updateState(status)
		return result
	}
	status.AppliedIndex++
	for range stallTimeout / maintenanceInterval {
		require.True(t, isKeepingUp())
	}
	require.False(t, isKeepingUp(), "nothing is applied")
	status.AppliedIndex++
	require.True(t, isKeepingUp())
	status.Members[1].ProposalAge = 0
	require.False(t, isKeepingUp(), "only the peer's proposals are applied")
}
