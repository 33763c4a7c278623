package lease

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const progressTimeout = time.Minute

var holder = Holder{Queue: "queue", Name: "first"}

// fixture is a broker with one leased task.
type fixture struct {
	*Broker
	leaseID      string
	slotCount    atomic.Int32
	cancelTask   context.CancelFunc
	disconnected chan struct{}
	results      chan error
}

func testWithLease(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{disconnected: make(chan struct{}), results: make(chan error, 1)}
		f.Broker = NewBroker(func(_ string, count int) { f.slotCount.Add(int32(count)) }, t.Context().Done())
		var ctx context.Context
		ctx, f.cancelTask = context.WithCancel(t.Context())
		go func() {
			_, err := f.RunTask(ctx, Task{Queue: holder.Queue, ProgressTimeout: progressTimeout,
				CheckReport: func(report *apiv1.CompleteTaskRequest) error {
					if len(report.GetTensors()) > 0 {
						return errors.New("unexpected tensors")
					}
					return nil
				}})
			f.results <- err
		}()
		require.Nil(t, f.AcquireLease(t.Context(), Holder{Queue: "other queue"}, nil, nil))
		f.leaseID = f.AcquireLease(t.Context(), holder, nil, f.disconnected).GetId()
		require.EqualValues(t, 1, f.slotCount.Load())
		test(t, f)
		require.Zero(t, f.slotCount.Load())
		require.Empty(t, f.leases)
	})
}

func (f *fixture) renewLease(ctx context.Context, fraction float64) *apiv1.RenewLeaseResponse {
	return f.RenewLease(ctx, holder, &apiv1.RenewLeaseRequest{
		LeaseId: f.leaseID, Progress: &apiv1.GeneratorResult{CompletedFraction: fraction},
	})
}

func (f *fixture) requireLossAt(t *testing.T, expected time.Time, reason string) {
	err := <-f.results
	require.ErrorIs(t, err, ErrLost)
	require.ErrorContains(t, err, reason)
	require.Equal(t, expected, time.Now())
	require.NoError(t, f.CompleteLease(holder, &apiv1.CompleteTaskRequest{LeaseId: f.leaseID}))
	tasks := f.GetActivity(holder).Tasks
	require.EqualValues(t, 1, tasks.GetLostCount())
	require.Zero(t, tasks.GetCompletedCount())
}

func TestLeaseWithoutHeartbeatsIsLost(t *testing.T) {
	testWithLease(t, func(t *testing.T, f *fixture) { f.requireLossAt(t, time.Now().Add(HeartbeatTimeout), "no heartbeat") })
}

func TestClosedConnectionLosesTheLeaseAtOnce(t *testing.T) {
	testWithLease(t, func(t *testing.T, f *fixture) {
		close(f.disconnected)
		f.requireLossAt(t, time.Now(), "disconnected")
	})
}

func TestAbortedHeartbeatLosesTheLeaseAtOnce(t *testing.T) {
	testWithLease(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithTimeout(t.Context(), HeartbeatInterval/2)
		defer cancel()
		f.renewLease(ctx, 0)
		f.requireLossAt(t, time.Now(), "disconnected")
	})
}

func TestOnlyGrowingProgressExtendsALease(t *testing.T) {
	testWithLease(t, func(t *testing.T, f *fixture) {
		const renewalCount = 200
		for i := range renewalCount {
			require.False(t, f.renewLease(t.Context(), float64(i)/renewalCount).GetHasEnded())
		}
		expected := time.Now().Add(progressTimeout)
		for hasEnded := false; !hasEnded; {
			hasEnded = f.renewLease(t.Context(), 1).GetHasEnded()
		}
		f.requireLossAt(t, expected, "no progress")
	})
}

func TestCancelledTaskHoldsItsSlotUntilTheExecutorStops(t *testing.T) {
	testWithLease(t, func(t *testing.T, f *fixture) {
		start := time.Now()
		f.cancelTask()
		require.True(t, f.renewLease(t.Context(), 0).GetIsCancelled())
		require.Equal(t, start, time.Now())
		require.True(t, f.renewLease(t.Context(), 0).GetIsCancelled())
		require.Equal(t, start.Add(HeartbeatInterval), time.Now())
		require.Empty(t, f.results)
		require.NoError(t, f.CompleteLease(holder, &apiv1.CompleteTaskRequest{LeaseId: f.leaseID, Error: "cancelled"}))
		require.ErrorIs(t, <-f.results, context.Canceled)
		require.Zero(t, f.GetActivity(holder).Tasks.GetFailedCount())
	})
}

func TestOnlyTheHolderCompletesALeaseAndReceivesARefusal(t *testing.T) {
	testWithLease(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.CompleteLease(Holder{Queue: holder.Queue, Name: "second"},
			&apiv1.CompleteTaskRequest{LeaseId: f.leaseID}))
		require.ErrorContains(t, f.CompleteLease(holder, &apiv1.CompleteTaskRequest{LeaseId: f.leaseID, Tensors: []byte{1}}),
			"unexpected tensors")
		require.ErrorContains(t, <-f.results, "unexpected tensors")
		require.EqualValues(t, 1, f.GetActivity(holder).Tasks.GetFailedCount())
	})
}

func TestSlotOfAWorkerStaysBetweenTwoPolls(t *testing.T) {
	testWithLease(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.CompleteLease(holder, &apiv1.CompleteTaskRequest{LeaseId: f.leaseID, CpuSeconds: 2}))
		interrupt := make(chan struct{})
		close(interrupt)
		require.Nil(t, f.AcquireLease(t.Context(), holder, interrupt, f.disconnected))
		require.NoError(t, <-f.results)
		require.InDelta(t, 2, f.GetActivity(holder).Tasks.GetCpuSeconds(), 0)
		require.EqualValues(t, 1, f.slotCount.Load())
		require.Nil(t, f.AcquireLease(t.Context(), holder, nil, f.disconnected))
		require.EqualValues(t, 1, f.slotCount.Load())
		time.Sleep(2 * returnTimeout)
	})
}
