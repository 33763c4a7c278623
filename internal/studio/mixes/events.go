package mixes

// This file applies the events of the session to the mixes.

import (
	"errors"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

// ListKnownMixes implements client.SessionHandler.
func (r *Runner) ListKnownMixes() []client.KnownMix {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	known := make([]client.KnownMix, 0, len(r.liveMixes))
	for _, mix := range r.liveMixes {
		if !IsLocal(mix.spec) {
			known = append(known, mix.getKnownMix())
		}
	}
	return known
}

// HandleEvent implements client.SessionHandler.
func (r *Runner) HandleEvent(event client.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	mix, err := r.trackMixLocked(&apiv1.Mix{Spec: event.Spec, Status: event.Status})
	if mix != nil && err == nil {
		err = mix.applyEvent(event)
	} else if errors.Is(err, errNumberReused) {
		r.group.StartGoroutine(func() { r.leaveUnrecordedMix(event, errNumberReused.Error()) })
		return
	} else if err == nil && !event.Status.GetState().IsFinal() {
		err = r.leaveRevivedMixLocked(event)
	} else if errors.Is(err, errMalformedMix) {
		r.logger.Error("an event is ignored", "error", err)
		return
	}
	r.group.StopOnError(err)
}

// leaveUnrecordedMix is repeated for each event of the mix until the studio is no member.
func (r *Runner) leaveUnrecordedMix(event client.Event, reason string) {
	members, index := event.Status.GetMembers(), event.Spec.FindMember(r.studio)
	if event.Status.GetState().IsFinal() || index < 0 || index >= len(members) || !members[index].IsActive() {
		return
	}
	request := &apiv1.DropMembersRequest{
		Mix:     event.Spec.GetNumber(),
		Studios: []string{r.studio},
		Reason:  reason,
	}
	_, err := r.client.DropMembers(r.group.GetContext(), request)
	r.logger.Warn("leaving a mix", "mix", request.GetMix(), "reason", reason, "error", err)
}

// HandleSynchronized implements client.SessionHandler.
func (r *Runner) HandleSynchronized(unknownMixes []uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, number := range unknownMixes {
		if mix := r.liveMixes[number]; mix != nil {
			r.group.StopOnError(r.endMixLocallyLocked(mix, apiv1.MixState_MIX_STATE_FAILED, reasonUnknownMix))
		}
	}
	r.logger.Info("session synchronized", "live_mix_count", len(r.liveMixes))
	r.recordSynchronization()
	r.config.Decisions.BeginSession()
	lifecycle.SendTrigger(r.historyTrigger)
	lifecycle.SendTrigger(r.recoveryTrigger)
	r.partners.RequestSweep()
}

// HandleDisconnect implements client.SessionHandler.
func (r *Runner) HandleDisconnect(cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordDisconnect(cause)
	r.interruptUploadsLocked()
}
