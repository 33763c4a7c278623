// Package lifecycle runs the goroutines of an agent's components, and stops all of them on the first fatal error.
package lifecycle

import (
	"context"
	"fmt"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
)

// RetryInterval separates the attempts of a coordinator call that failed although the client retries by itself.
const RetryInterval = time.Second

// Group is the lifetime of one agent.
type Group struct {
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
}

// NewGroup returns a group that runs until Stop.
func NewGroup() *Group {
	group := &Group{}
	group.ctx, group.cancel = context.WithCancelCause(context.Background())
	return group
}

// GetContext returns a context that ends when the group stops. Its cause is the fatal error, if there is one.
func (g *Group) GetContext() context.Context { return g.ctx }

// Stop ends the group without an error.
func (g *Group) Stop() { g.cancel(nil) }

// StopOnError ends the group if err is not nil.
func (g *Group) StopOnError(err error) {
	if err != nil {
		g.cancel(err)
	}
}

// CheckStoreError ends the group on an error of the store: an agent that cannot write must not act on what it holds in
// memory. That cancels all work, so no mix is left because of it.
func (g *Group) CheckStoreError(err error) error {
	if err != nil {
		err = fmt.Errorf("state directory: %w", err)
		g.cancel(err)
	}
	return err
}

// StartGoroutine runs function in a goroutine that Wait waits for.
func (g *Group) StartGoroutine(function func()) { g.goroutines.Go(function) }

// StartLoop runs loop until the group stops. An error before that is fatal.
func (g *Group) StartLoop(loop func(context.Context) error) {
	g.goroutines.Go(func() { g.StopOnError(loop(g.ctx)) })
}

// Wait returns once all goroutines of the group have returned.
func (g *Group) Wait() { g.goroutines.Wait() }

// CallWithRetry repeats call until it succeeds, is refused, or ctx ends.
func CallWithRetry[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for {
		result, err := call()
		if err == nil || apiv1.FindRefusal(err) != nil {
			return result, err
		}
		if err := clock.Sleep(ctx, RetryInterval); err != nil {
			return result, err
		}
	}
}

// SendTrigger wakes the loop that waits on trigger, a channel of capacity 1.
func SendTrigger(trigger chan<- struct{}) {
	select {
	case trigger <- struct{}{}:
	default:
	}
}

// WaitForTrigger returns once trigger is sent to or closed, or ctx ends.
func WaitForTrigger(ctx context.Context, trigger <-chan struct{}) error {
	select {
	case <-trigger:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
