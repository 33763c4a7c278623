package mixes

import (
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// SessionStatus describes the session to the coordinator.
type SessionStatus struct {
	// HasSynchronized stays set once IsConnected has been.
	IsConnected, HasSynchronized bool
	// Problem says why the coordinator refuses the session.
	Problem      string
	LiveMixCount int
}

// GetSessionStatus returns the state of the session.
func (r *Runner) GetSessionStatus() SessionStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return SessionStatus{
		IsConnected: r.isConnected, HasSynchronized: r.hasSynchronized, Problem: r.sessionProblem, LiveMixCount: len(r.liveMixes),
	}
}

// Progress is what the runner knows of a live mix beyond its record.
type Progress struct {
	// Preview is the latest intermediate generator, or nil.
	Preview *storepb.Generator
	// GeneratorFraction is the completed part of the generator's training, from 0 to 1.
	GeneratorFraction float64
	// Problem says why this studio cannot advance the mix.
	Problem string
	// IsTrainerMissing is set if the mix needs work from an external trainer that is not attached.
	IsTrainerMissing bool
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
	isNeeded := mix.workKey.kind != workNone || mix.getMember().GetRole() == apiv1.MemberRole_MEMBER_ROLE_STANDBY
	progress := Progress{
		Preview: mix.preview, GeneratorFraction: mix.generatorFraction, Problem: r.findProblem(),
		IsTrainerMissing: isNeeded && r.compute.IsTrainerMissing(mix.spec.GetRequest().GetModel()),
	}
	if progress.Problem == "" && !progress.IsTrainerMissing {
		progress.RemainingMs = mix.estimateRemainingMs()
	}
	return progress
}

// estimateRemainingMs uses the mix's own pace and the measured time of a generator. The caller holds the mutex.
func (m *liveMix) estimateRemainingMs() *uint64 {
	generatorTime := m.runner.compute.EstimateCompute(scheduler.NewGeneratorJob(m.record.GetMix(), ""))
	remaining := time.Duration(float64(generatorTime) * (1 - m.generatorFraction))
	if status := m.getStatus(); !status.GetHasFinishedRounds() {
		if m.layout == nil || m.paceStart.IsZero() || status.GetVersion() <= m.paceVersion {
			return nil
		}
		remainingRoundCount := max(1, int(m.layout.GetRoundCount())-int(status.GetVersion()))
		remaining += time.Since(m.paceStart) / time.Duration(status.GetVersion()-m.paceVersion) * time.Duration(remainingRoundCount)
	}
	return new(uint64(remaining.Milliseconds()))
}

// findProblem returns why the agent's mixes do not advance, or "". The caller holds the mutex.
func (r *Runner) findProblem() string {
	switch problem := r.compute.FindProblem(); {
	case problem != "":
		return problem
	case r.sessionProblem != "":
		return r.sessionProblem
	case !r.isConnected:
		return "it is not connected to the coordinator, so this state may be out of date"
	}
	return ""
}

// GetCurrentGenerator hides a generator that still draws the style of a member that has since been dropped.
func GetCurrentGenerator(record *storepb.MixRecord) *apiv1.GeneratorInfo {
	if isGeneratorCurrent(record.GetGenerator(), record.GetMix().GetStatus()) {
		return record.GetGenerator()
	}
	return nil
}
