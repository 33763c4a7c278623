package mixes

import (
	"context"
	"errors"
	"math"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/rpc"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// sessionRetryInterval follows a failure that the client does not retry, such as a rejected certificate. The agent keeps
// running, so that designers can still draw with finished generators.
const sessionRetryInterval = 10 * time.Second

func (r *Runner) runSessionLoop(ctx context.Context) error {
	for {
		sessionCtx, cancel := context.WithCancel(ctx)
		r.mutex.Lock()
		r.restartSession = cancel
		r.mutex.Unlock()
		err := r.client.RunSession(sessionCtx, r)
		isRestarted := sessionCtx.Err() != nil
		if cancel(); ctx.Err() != nil {
			return nil
		} else if isRestarted {
			continue
		}
		r.logger.Error("the coordinator refuses the session", "error", err)
		isRemoval := rpc.FindDetail[*apiv1.LeaveResponse](err) != nil
		if isRemoval {
			r.group.StopOnError(r.EndLiveMixes(reasonLeftOrRemoved))
		}
		r.mutex.Lock()
		r.isConnected = false
		r.setSessionProblem(err.Error(), isRemoval)
		r.interruptUploads()
		r.mutex.Unlock()
		if clock.Sleep(ctx, sessionRetryInterval) != nil {
			return nil
		}
	}
}

// GetDownloadRefusal returns why the coordinator refuses the session, if the recovery of record needs its weights, and whether that is
// the studio's removal. It is no RecoveryError, because the studio can join again.
func (r *Runner) GetDownloadRefusal(record *storepb.MixRecord) (message string, isRemoved bool) {
	if IsLocal(record.GetMix().GetSpec()) {
		return "", false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.sessionProblem, r.isRemoved
}

// setSessionProblem also sets the result of GetSessionRefusal. The caller holds the mutex.
func (r *Runner) setSessionProblem(message string, isRemoval bool) {
	if r.sessionProblem, r.isRemoved = message, isRemoval; isRemoval {
		message = ""
	}
	r.setSessionRefusal(message)
}

// setSessionRefusal also stores message for the next process, which may get no answer. The caller holds the mutex.
func (r *Runner) setSessionRefusal(message string) {
	r.sessionRefusal = message
	r.group.StopOnError(r.store.PutSessionRefusal(r.config.Credentials.GetIdentity().KeyFingerprint, r.sessionRefusal))
}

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
	mix, err := r.trackMix(&apiv1.Mix{Spec: event.Spec, Status: event.Status})
	if mix != nil && err == nil {
		err = mix.applyEvent(event)
	} else if errors.Is(err, errNumberReused) {
		r.group.StartGoroutine(func() { r.leaveUnrecordedMix(event, errNumberReused.Error()) })
		return
	} else if err == nil && !event.Status.GetState().IsFinal() {
		err = r.leaveRevivedMix(event)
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
			r.group.StopOnError(r.endLocally(mix, apiv1.MixState_MIX_STATE_FAILED, reasonUnknownMix))
		}
	}
	r.logger.Info("session synchronized", "live_mix_count", len(r.liveMixes))
	r.isConnected, r.hasSynchronized = true, true
	r.setSessionProblem("", false)
	r.config.Instance.isTentative.Store(false)
	r.config.Decisions.BeginSession()
	lifecycle.SendTrigger(r.historyTrigger)
	lifecycle.SendTrigger(r.recoveryTrigger)
	r.partners.RequestSweep()
}

// HandleDisconnect implements client.SessionHandler.
func (r *Runner) HandleDisconnect(cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isConnected = false
	r.interruptUploads()
	refusal := apiv1.FindRefusal(cause)
	if refusal.GetCode() != apiv1.RefusalCode_REFUSAL_CODE_INSTANCE_FENCED {
		return
	}
	r.config.Instance.recordRefusal(time.Now(), refusal.GetLastHeardMs())
	if r.config.Instance.IsTentative() {
		r.setSessionRefusal(refusal.GetMessage()) // It is no evidence of a second agent, but does not exclude one.
	} else if r.sessionProblem != refusal.GetMessage() {
		r.setSessionProblem(refusal.GetMessage(), false)
		r.logger.Error("another agent acts as this studio, so this one uploads nothing", "error", refusal)
	}
}

// runHistoryLoop runs after each connection. It records the mixes that the session does not
// report: those that ended while the agent was away, or before its state directory was lost.
func (r *Runner) runHistoryLoop(ctx context.Context) error {
	_, isRecording := r.config.Observer.(client.MixListObserver)
	var observedRestoreUnixMs, comparedRestoreUnixMs int64
	for lifecycle.WaitForTrigger(ctx, r.historyTrigger) == nil {
		err := errors.Join(r.CopyMixList(ctx), r.sendDeletions(ctx))
		if restoreUnixMs := r.client.GetRestoreUnixMs(); err == nil && isRecording && restoreUnixMs != observedRestoreUnixMs {
			if err = r.observeAllMixes(ctx); err == nil {
				observedRestoreUnixMs = restoreUnixMs
			}
		}
		if restoreUnixMs := r.client.GetRestoreUnixMs(); err == nil && restoreUnixMs != comparedRestoreUnixMs {
			if err = r.repeatLostDeletions(ctx); err == nil {
				comparedRestoreUnixMs = restoreUnixMs
			}
		}
		if err != nil && ctx.Err() == nil {
			r.logger.Warn("cannot synchronize with the coordinator", "error", err)
		}
	}
	return nil
}

// observeAllMixes shows the observer the whole list, because a restore may have lost or failed mixes below the store's cursor.
func (r *Runner) observeAllMixes(ctx context.Context) error {
	for cursor := uint64(0); ; {
		page, err := r.client.ListMixes(ctx, cursor)
		if len(page) == 0 || err != nil {
			return err
		}
		cursor = page[len(page)-1].GetSpec().GetNumber()
	}
}

// CopyMixList records the mixes of the coordinator's list that are above the store's cursor. That cursor stays below a mix whose
// outcome has yet to replace its final record, because no later session asks for it.
func (r *Runner) CopyMixList(ctx context.Context) error {
	cursor, err := r.store.GetListCursor()
	if err == nil {
		err = r.findEarlierConnection(ctx, cursor)
	}
	maxStoredCursor := uint64(math.MaxUint64)
	for err == nil {
		var page []*apiv1.Mix
		if page, err = r.client.ListMixes(ctx, cursor); len(page) == 0 {
			break
		}
		for _, mix := range page {
			err := r.RecordResponse(mix)
			if err == nil {
				err = r.recordReportedUploads(mix)
			}
			if err != nil && !isRejectedMix(err) {
				return err
			}
			if !mix.GetStatus().GetState().IsFinal() {
				record, err := r.store.GetMix(mix.GetSpec().GetNumber())
				if err != nil {
					return err
				} else if IsOutcomeUnknown(record, r.studio) {
					maxStoredCursor = min(maxStoredCursor, mix.GetSpec().GetNumber()-1)
				}
			}
		}
		cursor = page[len(page)-1].GetSpec().GetNumber()
		err = r.store.PutListCursor(min(cursor, maxStoredCursor))
	}
	if err != nil {
		return err
	}
	return errors.Join(r.store.AddStyleHolders(r.client.GetStyleHolders()), r.markHistoryCopied())
}
