package mixes

import (
	"context"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

// sessionRetryInterval follows a failure that the client does not retry, such as a rejected certificate. The agent keeps
// running, so that designers can still draw with finished generators.
const sessionRetryInterval = 10 * time.Second

func (r *Runner) runSessionLoop(ctx context.Context) error {
	for {
		err := r.client.RunSession(ctx, r)
		if ctx.Err() != nil {
			return nil
		}
		r.logger.Error("the coordinator refuses the session", "error", err)
		r.mutex.Lock()
		r.isConnected, r.sessionProblem = false, err.Error()
		r.mutex.Unlock()
		if clock.Sleep(ctx, sessionRetryInterval) != nil {
			return nil
		}
	}
}

// ListKnownMixes implements client.SessionHandler.
func (r *Runner) ListKnownMixes() []client.KnownMix {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	known := make([]client.KnownMix, 0, len(r.liveMixes))
	for _, mix := range r.liveMixes {
		known = append(known, mix.chain.getKnownMix())
	}
	return known
}

// HandleEvent implements client.SessionHandler.
func (r *Runner) HandleEvent(event client.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	mix, err := r.trackMix(&apiv1.Mix{Spec: event.Spec, Status: event.Status})
	if mix != nil && err == nil {
		err = mix.applyEvent(event)
	}
	r.group.StopOnError(err)
}

// HandleSynchronized implements client.SessionHandler.
func (r *Runner) HandleSynchronized(unknownMixes []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, number := range unknownMixes {
		if mix := r.liveMixes[number]; mix != nil {
			r.group.StopOnError(r.endLocally(mix, "the coordinator has no record of this mix; it was probably restored from an older backup"))
		}
	}
	r.logger.Info("session synchronized", "live_mix_count", len(r.liveMixes))
	r.isConnected, r.hasSynchronized, r.sessionProblem = true, true, ""
	r.config.Consent.RequestSynchronization()
	lifecycle.SendTrigger(r.historyTrigger)
	lifecycle.SendTrigger(r.recoveryTrigger)
}

// HandleDisconnect implements client.SessionHandler.
func (r *Runner) HandleDisconnect(error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isConnected = false
}

// runHistoryLoop runs after each connection. It records the mixes that the session does not
// report: those that ended while the agent was away, or before its state directory was lost.
func (r *Runner) runHistoryLoop(ctx context.Context) error {
	for lifecycle.WaitForTrigger(ctx, r.historyTrigger) == nil {
		if err := r.CopyMixList(ctx); err != nil && ctx.Err() == nil {
			r.logger.Warn("cannot synchronize with the coordinator", "error", err)
		}
	}
	return nil
}

// CopyMixList records the mixes of the coordinator's list that are above the store's cursor.
func (r *Runner) CopyMixList(ctx context.Context) error {
	cursor, err := r.store.GetListCursor()
	for err == nil {
		var page []*apiv1.Mix
		if page, err = r.client.ListMixes(ctx, cursor); len(page) == 0 {
			break
		}
		for _, mix := range page {
			if err := r.RecordResponse(mix); err != nil {
				return err
			}
		}
		cursor = page[len(page)-1].GetSpec().GetNumber()
		err = r.store.PutListCursor(cursor)
	}
	return err
}
