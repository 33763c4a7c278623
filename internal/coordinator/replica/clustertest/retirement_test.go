package clustertest

import (
	"errors"
	"testing"
	"time"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

func TestKnownBugRetiredNodesServeUntilASurvivorAnswers(t *testing.T) {
	s := newScenario(t, 1, 3, 0)
	s.keepsKnownMembership, s.allowsForks = true, true
	retired, survivors := s.members[:2], s.members[2:]
	s.stopUntilSuspended(survivors, retired[0])
	s.advanceTime(exchangeDuration)
	s.stopNodes(retired...)
	s.startNodes(survivors...)
	s.overrideRecovery(retired, survivors)

	s.separateNodes(survivors, time.Hour, true, false)
	s.startNodes(retired...)
	s.advanceTime(3 * time.Second)
	var violation error
	if retired[0].process.core.GetStatus().CanServe {
		violation = errors.New("a retired node serves the lost history")
	}
	knownbug.ExpectFailure(t, "review-replica/02", violation)
}
