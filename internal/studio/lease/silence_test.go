package lease

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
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

func TestHolderOfALeaseThatWasNeverRenewedIsNotAttached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broker, results := NewBroker(func(string, int) {}, t.Context().Done()), make(chan error, 1)
		go func() {
			_, err := broker.RunTask(t.Context(), Task{Queue: holder.Queue, ProgressTimeout: time.Hour, MaxSilence: HeartbeatTimeout})
			results <- err
		}()
		leaseID := broker.AcquireLease(t.Context(), holder, nil, nil).GetId()
		require.True(t, broker.GetActivity(holder).IsAttached)
		time.Sleep(time.Minute)
		require.False(t, broker.GetActivity(holder).IsAttached)
		require.False(t, broker.RenewLease(t.Context(), holder, &apiv1.RenewLeaseRequest{LeaseId: leaseID}).GetHasEnded())
		time.Sleep(time.Minute)
		require.True(t, broker.GetActivity(holder).IsAttached, "a trainer that holds the GIL stays attached")
		require.NoError(t, broker.CompleteLease(holder, &apiv1.CompleteTaskRequest{LeaseId: leaseID}))
		require.NoError(t, <-results)
	})
}
