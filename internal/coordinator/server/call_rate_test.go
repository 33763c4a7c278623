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
		require.NoError(t, rates.admitCommand())
	})
}

func TestCommandFloodIsRefusedUntilItPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rates := newCallRates()
		for range callBurstCount {
			require.NoError(t, rates.admitCommand())
		}
		require.ErrorContains(t, rates.admitCommand(), "500 commands per second")
		time.Sleep(overloadRetryMs * time.Millisecond)
		require.NoError(t, rates.admitCommand())
	})
}
