package clustertest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Two nodes recover alone, one after the other. The first returns beside retired nodes, which answer it before the second does.
func TestSurvivorOfAnEarlierRecoveryWaitsForTheNodesThatItRetired(t *testing.T) {
	const answerDelay = 1500 * time.Millisecond
	s := newScenario(t, 1, 5, 0)
	s.allowsForks, s.keepsKnownMembership = true, true
	a := &administrator{scenario: s}
	earlier, later := s.members[0], s.members[1]
	for _, survivor := range []*node{earlier, later} {
		s.stopNodes(s.members...)
		s.startNodes(survivor)
		require.True(t, a.runCommand([]*node{survivor}, false))
	}
	s.separateNodes([]*node{later}, answerDelay, true, true)
	s.startNodes(s.members...)
	hasServed := s.runUntil(answerDelay, func() bool { return earlier.process != nil && earlier.process.core.GetStatus().CanServe })
	require.False(t, hasServed, "the earlier survivor has served the history that the later recovery replaced")
	a.restoreMembers()
	s.requireWrites(s.members...)
}
