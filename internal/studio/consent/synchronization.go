package consent

import (
	"context"
	"math/rand/v2"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

// maxRetryDelay bounds the doubling delay after a failed synchronization.
const maxRetryDelay = 30 * time.Second

// RequestSynchronization makes RunSynchronizationLoop compare the consent and the profile with the coordinator's.
func (r *Registry) RequestSynchronization() { lifecycle.SendTrigger(r.consentTrigger) }

// IsCompared reports whether this process has compared its consent with the coordinator's. Until then, the consent may be that of
// an old backup, and allow what the owner has since forbidden.
func (r *Registry) IsCompared() bool { return r.comparedSession.Load() > 0 }

// BeginSession requests a new comparison, because another agent of the studio may have changed the consent since the previous
// session. It takes no lock.
func (r *Registry) BeginSession() {
	r.sessionCount.Add(1)
	r.RequestSynchronization()
}

// IsComparedInSession reports whether a comparison that started after the latest BeginSession has succeeded.
func (r *Registry) IsComparedInSession() bool {
	comparedSession := r.comparedSession.Load()
	return comparedSession > 0 && comparedSession == r.sessionCount.Load()
}

// GetComparisonProblem returns the error for which IsComparedInSession stays false, or "".
func (r *Registry) GetComparisonProblem() string {
	if err := r.comparisonError.Load(); err != nil && *err != nil && !r.IsComparedInSession() {
		return "the agent uploads nothing, because it cannot compare its consent with the coordinator's: " + (*err).Error()
	}
	return ""
}

// RequestPublication makes RunSynchronizationLoop send the profile if it has changed.
func (r *Registry) RequestPublication() { lifecycle.SendTrigger(r.profileTrigger) }

// RunSynchronizationLoop serves RequestSynchronization and RequestPublication until ctx ends. It is the only sender, so two
// consents are never in flight together.
func (r *Registry) RunSynchronizationLoop(ctx context.Context) error {
	return r.runSynchronizationSteps(ctx, r.synchronizeConsent, r.publishProfile)
}

// runSynchronizationSteps repeats a failed step after a delay, in which it still serves the triggers. It repeats synchronize
// also after a refusal, because nothing is uploaded until the consents have been compared.
func (r *Registry) runSynchronizationSteps(ctx context.Context, synchronize, publish func(context.Context) error) error {
	var synchronizationRetry, publicationRetry <-chan time.Time
	for delay := lifecycle.RetryInterval; ; {
		needsSynchronization := true
		select {
		case <-ctx.Done():
			return nil
		case <-r.profileTrigger:
			needsSynchronization = false
		case <-publicationRetry:
			needsSynchronization = false
		case <-synchronizationRetry:
			delay = min(2*delay, maxRetryDelay)
		case <-r.consentTrigger:
			delay = lifecycle.RetryInterval
		}
		if needsSynchronization {
			r.published = &apiv1.StudioProfile{} // The coordinator may have been restored from a backup.
			synchronizationRetry = nil
			if err := synchronize(ctx); err != nil && ctx.Err() == nil {
				r.config.Logger.Warn("cannot send the consent to the coordinator", "error", err)
				synchronizationRetry = time.After(delay)
			}
		}
		publicationRetry = nil
		if err := publish(ctx); apiv1.FindRefusal(err) != nil {
			r.config.Logger.Warn("cannot send the catalogue entry to the coordinator", "error", err)
		} else if err != nil {
			publicationRetry = time.After(lifecycle.RetryInterval)
		}
	}
}

// WaitForConfirmation reports whether the coordinator has the consent before ctx ends.
func (r *Registry) WaitForConfirmation(ctx context.Context) bool {
	state := r.GetState()
	for state.IsPending && lifecycle.WaitForTrigger(ctx, state.replaced) == nil {
		state = r.GetState()
	}
	return !state.IsPending
}

// synchronizeConsent leaves the agent and the coordinator with one consent. Apart from the owner's pending choices, either
// may be the outdated one, as after a restore or a new enrollment, so both get what both allow.
func (r *Registry) synchronizeConsent(ctx context.Context) error {
	for {
		session := r.sessionCount.Load()
		remote, err := r.config.Client.GetSharing(ctx)
		if err == nil {
			err = r.narrowConsent(remote)
		}
		if r.comparisonError.Store(&err); err != nil {
			return err
		}
		r.markCompared(session)
		if err := r.pushConsent(ctx, remote.GetRevision()); apiv1.FindRefusal(err).GetCode() != apiv1.RefusalCode_REFUSAL_CODE_CONFLICT {
			return err
		}
	}
}

func (r *Registry) markCompared(session uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.comparedSession.Swap(session) != session {
		r.config.OnChange()
	}
}

func (r *Registry) narrowConsent(response *apiv1.GetSharingResponse) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.reloadSharing(); err != nil { // The call that returned remote may have waited for a new enrollment.
		return err
	}
	held, remote := r.GetState(), response.GetSharing()
	if err := adoptRevision(r.config.Home, held.Sharing, response, r.getOpenChoices()); err != nil {
		return err
	}
	pending, err := readChoices(r.config.Home, held.Sharing)
	if err != nil {
		return err
	}
	merged := pending.mergeSharing(held.Sharing, remote)
	isHeld := isEquivalent(merged, held.Sharing)
	if isHeld && (held.IsPending || isEquivalent(merged, remote)) {
		return nil
	}
	r.config.Logger.Warn("the agent and the coordinator had different consents, and now share only what both allowed or the "+
		"owner has chosen since; check `sketchmix studio status`", "agent", held.Sharing, "coordinator", remote)
	return r.storeConsent(merged, choices{})
}

// sendSharing replaces the coordinator's consent if that still has baseRevision.
func (r *Registry) sendSharing(ctx context.Context, sharing *apiv1.Sharing, baseRevision uint64) error {
	changeID := rand.Uint64() | 1
	if err := recordSentChange(r.config.Home, changeID); err != nil {
		return err
	}
	if err := r.config.Client.SetSharingAtRevision(ctx, sharing, baseRevision, changeID); err != nil {
		return err
	}
	return writeRevision(r.config.Home, revisionRecord{Revision: baseRevision + 1, ChangeID: changeID, Digest: computeDigest(sharing)})
}

// pushConsent sends the consent until the coordinator has the latest one. revision is the one with which it was compared.
func (r *Registry) pushConsent(ctx context.Context, revision uint64) error {
	for sent := r.GetState(); sent.IsPending; sent, revision = r.GetState(), revision+1 {
		err := r.sendSharing(ctx, sent.Sharing, revision)
		if apiv1.FindRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_UPGRADE_REQUIRED {
			// The rest stays pending. A new feature level ends the session, and so causes another synchronization.
			return r.sendSharing(ctx, ExtractStyle(sent.Sharing, ""), revision)
		}
		if err == nil {
			err = r.confirmConsent(sent)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Registry) confirmConsent(sent State) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.reloadSharing(); err != nil || r.GetState() != sent {
		return err
	}
	if err := removeChoices(r.config.Home); err != nil {
		return err
	}
	r.applyConsent(State{Sharing: sent.Sharing})
	return nil
}
