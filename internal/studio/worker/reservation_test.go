package worker

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/api/v1/apiv1connect"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/executor"
)

// pollCountingAgent grants no task. Its polls and heartbeats take a second.
type pollCountingAgent struct {
	apiv1connect.ExecutorServiceClient
	pollCount atomic.Int32
	isAwaited atomic.Bool
}

func (a *pollCountingAgent) AcquireTask(ctx context.Context, _ *connect.Request[apiv1.AcquireTaskRequest]) (*connect.Response[apiv1.AcquireTaskResponse], error) {
	a.pollCount.Add(1)
	return connect.NewResponse(&apiv1.AcquireTaskResponse{}), clock.Sleep(ctx, time.Second)
}

func (a *pollCountingAgent) RenewLease(ctx context.Context, _ *connect.Request[apiv1.RenewLeaseRequest]) (*connect.Response[apiv1.RenewLeaseResponse], error) {
	err := clock.Sleep(ctx, time.Second)
	return connect.NewResponse(&apiv1.RenewLeaseResponse{IsAwaited: a.isAwaited.Load()}), err
}

func (*pollCountingAgent) CompleteTask(context.Context, *connect.Request[apiv1.CompleteTaskRequest]) (*connect.Response[apiv1.CompleteTaskResponse], error) {
	return nil, errors.ErrUnsupported
}

func TestSlotTakesNoTaskWhileAMixWaitsForTheWorkersTraining(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent := &pollCountingAgent{}
		data, err := newTrainerCache(agent, nil, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		runUntilCancelled := func(ctx context.Context, _ executor.Work) (time.Duration, error) {
			return 0, clock.Sleep(ctx, time.Hour)
		}
		w := &worker{config: Config{TrainingCount: 1}, dialer: &agentDialer{}, agent: agent, data: data, slots: executor.NewSlots(2, runUntilCancelled)}
		trainingCtx, endTraining := context.WithCancel(t.Context())
		defer endTraining()
		go func() { _ = w.runTask(trainingCtx, &apiv1.Lease{}) }()
		go func() { _ = w.runSlot(t.Context(), 1) }()
		isPolling := func() bool {
			time.Sleep(3 * time.Second)
			agent.pollCount.Store(0)
			time.Sleep(3 * time.Second)
			return agent.pollCount.Load() > 0
		}
		require.True(t, isPolling())
		agent.isAwaited.Store(true)
		require.False(t, isPolling())
		endTraining()
		require.True(t, isPolling())
	})
}
