package events

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestOnlyALongAbsenceOfTheStandbyCausesOnePairOfEvents(t *testing.T) {
	agent, random, elapsed := openTestAgent(t, "a", t.TempDir()), rand.New(rand.NewPCG(1, 0)), time.Duration(0)
	observeStandby := func(delay time.Duration, standby *apiv1.StandbyStatus) []string {
		elapsed += delay
		return detectKinds(agent, elapsed, Condition{IsConnected: true, Standby: standby})
	}
	absent := &apiv1.StandbyStatus{}
	for range 20 {
		require.Empty(t, observeStandby(0, absent))
		require.Empty(t, observeStandby(time.Minute-1, absent))
		var expected []string
		if random.IntN(3) > 0 {
			expected = []string{"standby_in_sync"}
			require.Equal(t, []string{"standby_out_of_sync"}, observeStandby(1, absent))
		}
		if random.IntN(2) == 0 {
			agent.cutPower()
			require.Empty(t, observeStandby(0, absent))
			if expected != nil {
				require.Empty(t, observeStandby(time.Hour, absent))
			}
		}
		require.Equal(t, expected, observeStandby(0, []*apiv1.StandbyStatus{nil, {IsSynchronized: true}}[random.IntN(2)]))
	}
}
