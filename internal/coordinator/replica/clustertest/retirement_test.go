package clustertest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/knownbug"
)

// restartRetiredNodes restarts two nodes that had suspended the survivor, which they reach only after delay.
func restartRetiredNodes(t *testing.T, delay time.Duration) (hasServed bool) {
	s := newScenario(t, 1, 3, 0)
	s.keepsKnownMembership, s.allowsForks = true, true
	retired, survivors := s.members[:2], s.members[2:]
	s.stopUntilSuspended(survivors, retired[0])
	s.advanceTime(exchangeDuration)
	s.stopNodes(retired...)
	s.startNodes(survivors...)
	s.overrideRecovery(retired, survivors)

	s.separateNodes(survivors, delay, true, false)
	s.startNodes(retired...)
	return s.runUntil(resumeTimeout, func() bool {
		return slices.ContainsFunc(retired, func(member *node) bool {
			if member.process == nil {
				return false
			}
			status := member.process.core.GetStatus()
			return status.CanServe && status.Term < survivors[0].process.core.GetStatus().Term/2
		})
	})
}

func TestRetiredNodesWaitForASlowAnswerOfASurvivor(t *testing.T) {
	require.False(t, restartRetiredNodes(t, 2*time.Second))
}

func TestKnownBugRetiredNodesServeUntilASurvivorAnswers(t *testing.T) {
	var violation error
	if restartRetiredNodes(t, time.Hour) {
		violation = errors.New("a retired node serves the lost history")
	}
	knownbug.ExpectFailure(t, "review-replica/02", violation)
}
