package scheduler

import (
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
)

// weightsPerByte assumes 2 bits for each weight of a delta.
const weightsPerByte = 4

// Membership is a studio's part in one mix. It derives the studio's jobs from the mix's status.
type Membership struct {
	Spec        *apiv1.MixSpec
	Layout      *model.Layout
	MemberIndex int
	Pool        string
}

// NewRoundJob returns the job for the round on top of baseVersion.
func (m Membership) NewRoundJob(status *apiv1.MixStatus, baseVersion uint32) *Job {
	phase := m.Layout.FindPhase(baseVersion)
	job := &Job{
		Requester: m.Spec.GetRequester(), Designer: m.Spec.GetRequest().GetDesigner(),
		Kind: KindRound, Mix: m.Spec.GetNumber(), Model: m.Spec.GetRequest().GetModel(), Pool: m.Pool, Phase: phase,
		RequestTime:         time.UnixMilli(m.Spec.GetCreatedUnixMs()),
		RoundCount:          int(m.Layout.GetRoundCount()),
		LaterRoundCount:     max(0, int(m.Layout.GetRoundCount())-int(baseVersion)-1),
		IsSkippable:         !m.Layout.IsPerMember(phase) && status.CountContributingMembers() > int(status.GetQuorum()),
		EstimatedDeltaBytes: min(m.countWeights(phase)/weightsPerByte, int(m.Spec.GetRequest().GetBudgetBytes())),
	}
	if m.Layout.IsPerMember(phase) && m.Spec.IsSealed() && m.MemberIndex > 0 && m.Pool == "" {
		// An external model's head takes the same rounds however many the member has missed, and a requester needs no head.
		_, roundCount := m.Layout.CountAveragedRounds()
		missedCount := int(min(status.GetVersion(), roundCount)) - int(status.GetMembers()[m.MemberIndex].GetContributionCount())
		if missedCount > 0 {
			job.Kind, job.MissedRoundCount = KindHead, missedCount
		}
	}
	return job
}

// The values of Job.Phase in a mix of deposits, whose tasks differ in cost.
const (
	phaseTraining = iota + 1
	phaseVerification
	phaseAssembly
)

// NewPartnerJob returns the job that learns one partner of a mix of deposits. kind is KindGenerator or KindRecovery.
func NewPartnerJob(mix *apiv1.Mix, kind Kind, hasKeptGenerator bool) *Job {
	job := NewGeneratorJob(mix, "")
	if job.Kind, job.Phase = kind, phaseTraining; hasKeptGenerator {
		job.Phase = phaseVerification
	}
	return job
}

// NewGeneratorJob returns the requester's job after the last round.
func NewGeneratorJob(mix *apiv1.Mix, pool string) *Job {
	spec := mix.GetSpec()
	job := &Job{
		Kind: KindGenerator, Requester: spec.GetRequester(), Designer: spec.GetRequest().GetDesigner(), Mix: spec.GetNumber(),
		Model: spec.GetRequest().GetModel(), Pool: pool,
		RequestTime: time.UnixMilli(spec.GetCreatedUnixMs()), PartnerCount: mix.GetStatus().CountActiveMembers() - 1,
	}
	if spec.UsesDeposits() {
		job.Phase, job.PartnerCount = phaseAssembly, 0
	}
	return job
}

func (m Membership) countWeights(phase uint32) (weightCount int) {
	manifest := m.Layout.GetManifest()
	for _, tensor := range manifest.GetTensors() {
		if slices.Contains(manifest.GetPhases()[phase].GetTensors(), tensor.GetName()) {
			size := 1
			for _, extent := range tensor.GetShape() {
				size *= int(extent)
			}
			weightCount += size
		}
	}
	return weightCount
}

// Forecast is the work that a mix will ask of the studio after its open round, if its role stays the same.
type Forecast []futureJobs

type futureJobs struct {
	job   *Job
	count int
}

// BuildForecast returns nil for a mix that is not running live rounds.
func (m Membership) BuildForecast(status *apiv1.MixStatus) (forecast Forecast) {
	if status.GetState() != apiv1.MixState_MIX_STATE_RUNNING || status.GetHasFinishedRounds() || m.Spec.UsesDeposits() ||
		!status.GetMembers()[m.MemberIndex].IsActive() {
		return nil
	}
	var phaseEnd uint32
	isSkipping := status.GetMembers()[m.MemberIndex].GetRole() == apiv1.MemberRole_MEMBER_ROLE_SKIPPED
	for _, phase := range m.Layout.GetManifest().GetPhases() {
		firstVersion := max(phaseEnd, status.GetVersion()+1)
		if phaseEnd += phase.GetRoundCount(); firstVersion >= phaseEnd || status.GetMembers()[m.MemberIndex].GetIsPrivate() {
			continue
		}
		if job := m.NewRoundJob(status, firstVersion); !job.IsSkippable || !isSkipping {
			forecast = append(forecast, futureJobs{job, int(phaseEnd - firstVersion)})
		}
	}
	if m.MemberIndex == 0 {
		forecast = append(forecast, futureJobs{NewGeneratorJob(&apiv1.Mix{Spec: m.Spec, Status: status}, m.Pool), 1})
	}
	return forecast
}

// SetForecast replaces the forecast of a mix. A nil forecast removes it.
func (s *Scheduler) SetForecast(mix uint64, forecast Forecast) {
	s.addForecast(s.forecasts[mix], -1)
	s.addForecast(forecast, 1)
	if s.forecasts[mix] = forecast; len(forecast) == 0 {
		delete(s.forecasts, mix)
	}
}

// futureClass groups the future jobs that count alike in the backlog.
type futureClass struct {
	costClass
	pool        string
	isSkippable bool
}

// futureTotals sums the future jobs of a class.
type futureTotals struct{ unitCount, uploadBytes int }

func (s *Scheduler) addForecast(forecast Forecast, sign int) {
	for _, entry := range forecast {
		class := futureClass{getCostClass(entry.job), entry.job.Pool, entry.job.IsSkippable}
		totals := s.futureTotals[class]
		totals.unitCount += sign * entry.count * entry.job.countUnits()
		totals.uploadBytes += sign * entry.count * entry.job.EstimatedDeltaBytes
		if s.futureTotals[class] = totals; totals.unitCount == 0 {
			delete(s.futureTotals, class)
		}
	}
}
