package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func TestReadFloodHoldsTheStateForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readDuration, floodDuration = 10 * time.Millisecond, time.Minute
		rates, heldDuration := newCallRates(), time.Duration(0)
		for startTime := time.Now(); time.Since(startTime) < floodDuration; time.Sleep(time.Millisecond) {
			err := rates.reads.admitRead(t.Context(), func() error { return nil }, func() (time.Duration, error) {
				time.Sleep(readDuration)
				heldDuration += readDuration
				return readDuration, nil
			})
			if err != nil {
				require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED, apiv1.FindRefusal(err).GetCode())
			}
		}
		require.InDelta(t, 0.05, heldDuration.Seconds()/floodDuration.Seconds(), 0.005)
		require.Nil(t, rates.commands.admitCost(t.Context(), writeBurstBytes))
		require.Nil(t, rates.sessions.admitCost(t.Context(), readBurstBytes))
	})
}

func TestCommandsArePacedAndAFloodIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rates, startTime := newCallRates(), time.Now()
		for range writeBurstBytes/callCostBytes + callsPerSecond {
			require.Nil(t, rates.commands.admitCost(t.Context(), callCostBytes))
		}
		require.InDelta(t, 1, time.Since(startTime).Seconds(), 0.01)

		results := make(chan *apiv1.Refusal)
		startTime = time.Now()
		for range callsPerSecond {
			go func() { results <- rates.commands.admitCost(t.Context(), callCostBytes) }()
		}
		refusedCount := 0
		for range callsPerSecond {
			if refusal := <-results; refusal != nil {
				require.Contains(t, refusal.GetMessage(), "limit for commands: 500 per second")
				require.Equal(t, maxRateDelay, time.Since(startTime))
				refusedCount++
			}
		}
		require.InDelta(t, callsPerSecond*(1-overloadRetryMs/1000.0), refusedCount, 2)
	})
}

func TestAcceptedDeltasPayForLateOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rates, startTime := newCallRates(), time.Now()
		for index := range 10_000 {
			require.Nil(t, rates.uploads.admitCost(t.Context(), 0))
			rates.uploads.recordResult(30_000, index%2 == 0)
		}
		require.Zero(t, time.Since(startTime))
	})
}
