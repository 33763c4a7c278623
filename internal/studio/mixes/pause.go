package mixes

import (
	"context"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/lifecycle"
)

// getPauseReasonLocked returns the pause_reason that the coordinator should have.
func (m *liveMix) getPauseReasonLocked() (reason string, differsFromStatus bool) {
	member := m.getMember()
	canPause := m.isCurrent && member.IsActive() && m.spec.GetFeatureLevel() >= 2 && m.decision.work.kind != workWithdrawal
	return m.decision.reason, canPause && m.decision.reason != member.GetPauseReason()
}

// runPauseLoop tells the coordinator which mixes the studio cannot train at present, so that their rounds do not wait for it.
func (r *Runner) runPauseLoop(ctx context.Context) error {
	for lifecycle.WaitForTrigger(ctx, r.pauseTrigger) == nil {
		numbersByReason := map[string][]uint64{}
		r.mutex.Lock()
		for number, mix := range r.liveMixes {
			reason, differsFromStatus := mix.getPauseReasonLocked()
			if differsFromStatus && (reason != mix.sentPauseReason || time.Since(mix.sentPauseTime) >= lifecycle.RetryInterval) {
				mix.sentPauseReason, mix.sentPauseTime = reason, time.Now()
				numbersByReason[reason] = append(numbersByReason[reason], number)
			}
		}
		r.mutex.Unlock()
		for reason, numbers := range numbersByReason {
			if err := r.client.PauseMixes(ctx, numbers, reason); err != nil && ctx.Err() == nil {
				r.logger.Debug("cannot pause or resume mixes", "mixes", numbers, "error", err)
			}
		}
		if len(numbersByReason) > 0 {
			// The next pass finds no difference once the events have arrived, and otherwise repeats the request.
			time.AfterFunc(lifecycle.RetryInterval, func() { lifecycle.SendTrigger(r.pauseTrigger) })
		}
	}
	return nil
}

// dropMember takes this studio, or as the requester a partner, out of the mix.
func (m *liveMix) dropMember(ctx context.Context, studio, reason string) error {
	m.runner.logger.Warn("dropping a member from a mix", "mix", m.spec.GetNumber(), "member", studio, "reason", reason)
	if IsLocal(m.spec) {
		return m.runner.runLocked(
			ctx,
			func() error {
				return m.runner.endMixLocallyLocked(m, apiv1.MixState_MIX_STATE_FAILED, studio+": "+reason)
			},
		)
	}
	request := &apiv1.DropMembersRequest{Mix: m.spec.GetNumber(), Studios: []string{studio}, Reason: reason}
	return m.runner.runMemberCall(ctx, func() error {
		_, err := lifecycle.CallWithRetry(ctx, func() (*apiv1.Mix, error) { return m.runner.client.DropMembers(ctx, request) })
		return err
	})
}

// maxMemberCallCount bounds the departures and approvals in progress. One decision of the owner can start one for each of 10,000 mixes, and
// its commit, which makes most of them unnecessary, shares the uplink with them.
const maxMemberCallCount = 8

func (r *Runner) runMemberCall(ctx context.Context, call func() error) error {
	if err := r.memberCallSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.memberCallSlots.Release(1)
	return call()
}
