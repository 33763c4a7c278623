package studio

import (
	"context"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/clock"
)

// sessionRetryInterval follows a failure that the client does not retry, such as a rejected certificate. The agent keeps
// running, so that designers can still draw with finished generators.
const sessionRetryInterval = 10 * time.Second

// sessionHandler is the agent as a client.SessionHandler.
type sessionHandler struct{ *Agent }

func (a *Agent) runSessionLoop(ctx context.Context) error {
	for {
		err := a.client.RunSession(ctx, sessionHandler{a})
		if ctx.Err() != nil {
			return nil
		}
		a.logger.Error("the coordinator refuses the session", "error", err)
		a.mutex.Lock()
		a.isConnected, a.sessionProblem = false, err.Error()
		a.mutex.Unlock()
		if clock.Sleep(ctx, sessionRetryInterval) != nil {
			return nil
		}
	}
}

func (s sessionHandler) ListKnownMixes() []client.KnownMix {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known := make([]client.KnownMix, 0, len(s.liveMixes))
	for _, mix := range s.liveMixes {
		known = append(known, mix.chain.getKnownMix())
	}
	return known
}

func (s sessionHandler) HandleEvent(event client.Event) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	mix, err := s.trackMix(&apiv1.Mix{Spec: event.Spec, Status: event.Status})
	if mix != nil && err == nil {
		err = mix.applyEvent(event)
	}
	s.stopOnError(err)
}

func (s sessionHandler) HandleSynchronized(unknownMixes []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, number := range unknownMixes {
		if mix := s.liveMixes[number]; mix != nil {
			s.stopOnError(s.endLocally(mix, "the coordinator has no record of this mix; it was probably restored from an older backup"))
		}
	}
	s.logger.Info("session synchronized", "live_mix_count", len(s.liveMixes))
	s.isConnected, s.hasSynchronized, s.sessionProblem = true, true, ""
	sendTrigger(s.historyTrigger)
	sendTrigger(s.recoveryTrigger)
}

func (s sessionHandler) HandleDisconnect(error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isConnected = false
}

// runHistoryLoop runs after each connection. It synchronizes the consent, and records the mixes that the session does not
// report: those that ended while the agent was away, or before its state directory was lost.
func (a *Agent) runHistoryLoop(ctx context.Context) error {
	for waitForTrigger(ctx, a.historyTrigger) == nil {
		_, err := callWithRetry(ctx, func() (struct{}, error) { return struct{}{}, a.synchronizeConsent(ctx) })
		if err == nil {
			err = a.copyMixList(ctx)
		}
		if err != nil && ctx.Err() == nil {
			a.logger.Warn("cannot synchronize with the coordinator", "error", err)
		}
	}
	return nil
}

func (a *Agent) copyMixList(ctx context.Context) error {
	cursor, err := a.store.GetListCursor()
	for err == nil {
		var page []*apiv1.Mix
		if page, err = a.client.ListMixes(ctx, cursor); len(page) == 0 {
			break
		}
		for _, mix := range page {
			if err := a.recordResponse(mix); err != nil {
				return err
			}
		}
		cursor = page[len(page)-1].GetSpec().GetNumber()
		err = a.store.PutListCursor(cursor)
	}
	return err
}
