package localapi

import (
	"context"
	"errors"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
)

const (
	// maxQueryOutage covers a failover. With the detection of a silent node, it stays below the 15 s after which a command times out.
	maxQueryOutage      = 8 * time.Second
	outageCheckInterval = time.Second
)

var errOutage = errors.New("the outage has exceeded maxQueryOutage")

// queryWhileReachable cancels a read-only query once getOutageDuration reaches maxQueryOutage, and then returns that as the cause.
// A query on a slow connection keeps its timeout.
func queryWhileReachable[T any](ctx context.Context, getOutageDuration func() time.Duration, query func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for clock.Sleep(ctx, outageCheckInterval) == nil {
			if getOutageDuration() >= maxQueryOutage {
				cancel(errOutage)
			}
		}
	}()
	result, err := query(ctx)
	if err != nil && errors.Is(context.Cause(ctx), errOutage) {
		err = apiv1.NewAgentError(codeCoordinatorUnavailable,
			"the coordinator did not answer, and the agent has had no connection to it for at least %s", maxQueryOutage)
	}
	return result, err
}

// queryBeforeChange is queryWhileReachable for the query with which a change begins. It outlasts any outage below coordinatorTimeout.
// In a longer one it still waits for maxQueryOutage, because the client may not have noticed the coordinator's return yet.
func queryBeforeChange[T any](ctx context.Context, getOutageDuration func() time.Duration, query func(context.Context) (T, error)) (T, error) {
	startTime := time.Now()
	return queryWhileReachable(ctx, func() time.Duration {
		return min(time.Since(startTime), getOutageDuration()-(coordinatorTimeout-maxQueryOutage))
	}, query)
}
