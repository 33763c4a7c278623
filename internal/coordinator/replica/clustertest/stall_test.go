package clustertest

import (
	"errors"
	"testing"
	"time"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

func TestKnownBugSingleDiskStallMovesTheClientsOfANode(t *testing.T) {
	s := newScenario(t, 1, 3, 0)
	s.startWorkload()
	s.advanceTime(time.Second)
	follower := s.members[1]
	follower.diskStalledUntil = s.now + 1200*time.Millisecond
	s.advanceTime(3 * time.Second)
	var violation error
	if follower.process.core.GetStatus().IsDraining {
		violation = errors.New("the node refuses its clients 1.8 s after its only slow write has ended")
	}
	knownbug.ExpectFailure(t, "K15", violation)
}
