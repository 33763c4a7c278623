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
			err := rates.admitRead(func() error { return nil }, func() error {
				time.Sleep(readDuration)
				heldDuration += readDuration
				return nil
			})
			if err != nil {
				require.Equal(t, apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED, apiv1.FindRefusal(err).GetCode())
			}
		}
		require.InDelta(t, 0.05, heldDuration.Seconds()/floodDuration.Seconds(), 0.005)
		require.NoError(t, rates.admitCommand(t.Context()))
	})
}

func TestCommandsArePacedAndAFloodIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rates, startTime := newCallRates(), time.Now()
		for range callBurstCount + callsPerSecond {
			require.NoError(t, rates.admitCommand(t.Context()))
		}
		require.InDelta(t, 1, time.Since(startTime).Seconds(), 0.01)

		results := make(chan error)
		for range callsPerSecond {
			go func() { results <- rates.admitCommand(t.Context()) }()
		}
		refusedCount := 0
		for range callsPerSecond {
			if err := <-results; err != nil {
				require.ErrorContains(t, err, "500 commands per second")
				refusedCount++
			}
		}
		require.InDelta(t, callsPerSecond*(1-overloadRetryMs/1000.0), refusedCount, 2)
	})
}
