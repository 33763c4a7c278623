package lease

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A healthy Python trainer sends no heartbeat while it holds the interpreter's lock.
func TestSilentTrainerKeepsItsTaskUntilAnotherOneWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broker, results := NewBroker(func(string, int) {}, t.Context().Done()), make(chan error, 1)
		go func() {
			_, err := broker.RunTask(t.Context(), Task{Queue: holder.Queue, ProgressTimeout: time.Hour, MaxSilence: HeartbeatTimeout})
			results <- err
		}()
		require.NotNil(t, broker.AcquireLease(t.Context(), holder, nil, nil))
		time.Sleep(10 * HeartbeatTimeout)
		require.Empty(t, results)
		broker.AcquireLease(t.Context(), Holder{Queue: holder.Queue, Name: "second"}, nil, nil)
		require.ErrorContains(t, <-results, "no heartbeat")
	})
}
