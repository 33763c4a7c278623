package clustertest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedOrLongDiskStallsMoveTheClientsOfANode(t *testing.T) {
	for name, testCase := range map[string]struct {
		stalls     []time.Duration
		gap        time.Duration
		isDraining bool
	}{
		"one stall":             {[]time.Duration{1200 * time.Millisecond}, 0, false},
		"two stalls":            {[]time.Duration{time.Second, time.Second}, 0, true},
		"two stalls with a gap": {[]time.Duration{1400 * time.Millisecond, 1400 * time.Millisecond}, time.Second, true},
		"one long stall":        {[]time.Duration{2200 * time.Millisecond}, 0, true},
	} {
		t.Run(name, func(t *testing.T) {
			for index := range 2 { // The first member leads.
				s := newScenario(t, 1, 3, 0)
				s.startWorkload()
				s.advanceTime(time.Second)
				target, hasDrained := s.members[index], false
				observeStatus := func(duration time.Duration) {
					s.runUntil(duration, func() bool {
						hasDrained = hasDrained || target.process.core.GetStatus().IsDraining
						return false
					})
				}
				for stallIndex, stall := range testCase.stalls {
					if stallIndex > 0 {
						observeStatus(testCase.gap)
					}
					target.diskStalledUntil = s.now + stall
					observeStatus(stall)
				}
				observeStatus(2 * time.Second)
				require.Equal(t, testCase.isDraining, hasDrained, "member %d", index)
			}
		})
	}
}
