package mixes

import (
	"time"

	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// GetSessionStatus returns the state of the session.
func (r *Runner) GetSessionStatus() SessionStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := r.getStatus()
	status.LiveMixCount = len(r.liveMixes)
	return status
}

// ListUnusableStyles returns the style of each live mix that waits because that style cannot train.
func (r *Runner) ListUnusableStyles() (names []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, mix := range r.liveMixes {
		if mix.decision.reason == compute.ReasonDataUnusable {
			names = append(names, mix.getStyle())
		}
	}
	return names
}

// Progress is what the runner knows of a live mix beyond its record.
type Progress struct {
	// Preview is the latest intermediate generator, or nil.
	Preview *storepb.Generator
	// GeneratorFraction is the completed part of the generator's training, from 0 to 1.
	GeneratorFraction float64
	// Problem says why this studio cannot advance the mix.
	Problem string
	// HasKeyChanged is set if the mix waits for ApproveMix because its requester's key is not the pinned one.
	HasKeyChanged bool
	// IsApprovalPending is set if it waits for ApproveMix because the consent requires that. The coordinator may not know.
	IsApprovalPending bool
	// Departure is the reason for which the studio has left the mix, while the coordinator still lists it as a member.
	Departure string
	// RemainingMs is nil if there is no estimate.
	RemainingMs *uint64
}

// GetProgress returns the zero value for a mix that is not live.
func (r *Runner) GetProgress(number uint64) Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	mix := r.liveMixes[number]
	if mix == nil {
		return Progress{}
	}
	progress := Progress{
		Preview: mix.preview, GeneratorFraction: mix.generatorFraction, Problem: mix.findProblemLocked(),
	}
	if inputs := mix.collectInputs(); mix.getMember().IsActive() {
		progress.IsApprovalPending, progress.Departure = inputs.isApprovalPending && !inputs.hasFinishedUploads(), inputs.ownerRefusal
		progress.HasKeyChanged = mix.hasKeyChanged() && !inputs.hasFinishedUploads() && inputs.ownerRefusal == ""
	}
	if progress.Problem == "" {
		progress.RemainingMs = mix.estimateRemainingMsLocked()
	}
	return progress
}

// estimateRemainingMsLocked uses the mix's own pace and the measured time of a generator.
func (m *liveMix) estimateRemainingMsLocked() *uint64 {
	generatorTime := m.runner.compute.EstimateCompute(scheduler.NewGeneratorJob(m.record.GetMix(), ""))
	if m.spec.UsesDeposits() {
		partnerTime := m.runner.compute.EstimateCompute(scheduler.NewPartnerJob(m.record.GetMix(), scheduler.KindGenerator, false))
		generatorTime += time.Duration(m.getStatus().CountActiveMembers()-1) * partnerTime
	}
	remaining := time.Duration(float64(generatorTime) * (1 - m.generatorFraction))
	if status := m.getStatus(); !status.GetHasFinishedRounds() {
		if m.plan == nil || m.getRoundDuration() == 0 {
			return nil
		}
		remainingRoundCount := max(1, int(m.plan.GetRoundCount())-int(status.GetVersion()))
		remaining += m.getRoundDuration() * time.Duration(remainingRoundCount)
	}
	return new(uint64(remaining.Milliseconds()))
}

// findProblemLocked returns Progress.Problem.
func (m *liveMix) findProblemLocked() string {
	reason := m.decision.reason
	switch delay := m.explainDelay(); {
	case reason == "" || m.decision.work.kind == workWithdrawal:
	case reason != delay.Reason:
		return reason
	default:
		return delay.Detail
	}
	if IsLocal(m.spec) {
		return ""
	}
	return m.runner.explainInterruption()
}
