// Package scheduler orders a studio's compute and uplink work over all its mixes. It has no I/O and no clock: the caller
// reports what happened and when, and Dispatch returns the jobs that may proceed. policy.go holds every tunable choice.
//
// Jobs run earliest deadline first, which minimizes the longest mix. A requester that has recently used a resource more than
// another waiting one, beyond a tolerance, waits until the two are level again. The studio's own mixes are weighed
// against the sum of all other work, and a designer with a backlog of them against the other designers.
//
// A job moves through these stages, and Remove takes it out of any of them:
//
//	QueueCompute -> Dispatch -> FinishCompute -> QueueUpload -> Dispatch -> FinishUpload
//
// Preempt returns a computing job to the queue.
package scheduler

import (
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// Kind is what a job computes.
type Kind int

// The kinds of job. Only a round and a head upload.
const (
	KindPretrain Kind = iota
	KindRound
	KindGenerator
	// KindRecovery trains the lost generator of a mix that has ended.
	KindRecovery
	// KindImport decodes image files.
	KindImport
	// KindHead trains the head of a member that has missed rounds. Any other head is a KindRound.
	KindHead
	// KindPreview trains an intermediate generator. No mix depends on it, so it gets only idle slots.
	KindPreview
)

type stage int

const (
	stageIdle stage = iota
	stageComputeQueued
	stageComputing
	stageComputed
	stageUploadQueued
	stageUploading
)

// Job is one task and, for a round, the upload of its delta. The exported fields must not change while it is scheduled.
type Job struct {
	Kind Kind
	// Mix is the mix's number. A lower number is an older mix.
	Mix   uint64
	Model string
	// Requester is the studio whose share of the slots and the uplink the job uses.
	Requester string
	// Designer is the account that has requested the mix. IsShared, if set, reports whether another designer's mix waits for the job too.
	Designer string
	IsShared func() bool
	// Pool names the slots that can run the job. The slots given to New are the local ones of the pool "".
	Pool string
	// MinSlotClass is the lowest class of slot that may run the job.
	MinSlotClass SlotClass
	Phase        uint32
	// RequestTime is when the mix was created.
	RequestTime time.Time
	// LaterRoundCount of the plan's RoundCount rounds follow a round.
	RoundCount, LaterRoundCount int
	// PartnerCount is the number of other members whose styles a generator learns.
	PartnerCount int
	// MissedRoundCount is the number of rounds whose steps a head takes.
	MissedRoundCount int
	// IsSkippable is set for a round that the mix's result does not depend on this studio for.
	IsSkippable bool
	// EstimatedDeltaBytes is 0 for a job that uploads nothing.
	EstimatedDeltaBytes int
	// IsAwaited, if set, reports whether a mix waits for an import or a one-time training. Its result may change at any time.
	IsAwaited func() bool
	// IsFingerprinting marks an import of files that no training needs.
	IsFingerprinting bool
	// IgnoresSuspension marks work for which an external trainer's running task waits, because a suspension lets that task finish.
	IgnoresSuspension bool

	// uploadBytes is EstimatedDeltaBytes until QueueUpload supplies the actual size.
	uploadBytes int
	stage       stage
	stageStart  time.Time
	// slotClass is that of the slot that the job holds or last held. minSlotClass is MinSlotClass until the job must stay in the agent.
	slotClass, minSlotClass SlotClass
	// heldDuration is the time for which the job held a slot before it was last preempted.
	heldDuration     time.Duration
	hasBeenPreempted bool
	isSpeculative    bool
	isInterleaved    bool
	// isHelper marks a further slot of another job.
	isHelper bool
}

// countUnits returns the size of the job, relative to the others of its cost class.
func (j *Job) countUnits() int { return max(1, j.PartnerCount, j.MissedRoundCount) }

// isPreparation reports whether the job belongs to no mix.
func (j *Job) isPreparation() bool { return j.Kind == KindPretrain || j.Kind == KindImport }

func (j *Job) isOneTimeTraining() bool { return j.Kind == KindPretrain && !j.isHelper }

// isAwaited reports whether a mix waits for the job, which is an import or a one-time training.
func (j *Job) isAwaited() bool {
	if j.IsAwaited == nil {
		return j.Kind == KindImport
	}
	return j.IsAwaited()
}

// isOptional reports whether the job may wait without a bound. It has no fair share.
func (j *Job) isOptional() bool { return j.isSpeculative || j.isHelper || j.Kind == KindPreview }

// isLarge reports whether the job's upload occupies the uplink for long enough to need ordering.
func (j *Job) isLarge() bool { return j.uploadBytes > apiv1.MaxInlineBytes }

// Scheduler is not safe for concurrent use.
type Scheduler struct {
	// A pool's class with fewer slots than running jobs starts no job.
	slotCounts map[string]slotCounts
	// trainingClass is the class whose machines have the most cores for one one-time training.
	trainingClass SlotClass
	isSuspended   bool
	// jobs holds every job whose stage is not stageIdle, in order of arrival.
	jobs      []*Job
	estimates estimates
	// forecasts is by mix, and futureTotals is their sum.
	forecasts    map[uint64]Forecast
	futureTotals map[futureClass]futureTotals
	// lastUploadEnd is when a large upload last ended. Large uploads are sent one after another.
	lastUploadEnd time.Time
	// usage includes the slots' time up to chargeTime.
	usage      usageTable
	chargeTime time.Time
	// candidates is the reused buffer of selectFirst.
	candidates []*Job
}

// New returns a scheduler with slotCount compute slots.
func New(slotCount int) *Scheduler {
	return &Scheduler{
		slotCounts: map[string]slotCounts{"": {SlotLocal: slotCount}}, trainingClass: SlotLocal, estimates: newEstimates(),
		forecasts: map[uint64]Forecast{}, futureTotals: map[futureClass]futureTotals{},
		usage: usageTable{seconds: map[usageKey]float64{}},
	}
}

// SetStudio names the requester of the studio's own mixes.
func (s *Scheduler) SetStudio(studio string) { s.usage.studio = studio }

// SetSuspended stops or resumes the dispatch of compute work. Uploads continue.
func (s *Scheduler) SetSuspended(isSuspended bool) { s.isSuspended = isSuspended }

func (s *Scheduler) isJobSuspended(job *Job) bool { return s.isSuspended && !job.IgnoresSuspension }

// QueueCompute makes job wait for a slot.
func (s *Scheduler) QueueCompute(job *Job, now time.Time) {
	job.uploadBytes, job.heldDuration, job.hasBeenPreempted = job.EstimatedDeltaBytes, 0, false
	job.minSlotClass = job.MinSlotClass
	s.setStage(job, stageComputeQueued, now)
}

// SetSpeculative marks a preview head, or a job whose skip request is unanswered. It gets only a slot and an uplink that no
// live mix needs.
func (s *Scheduler) SetSpeculative(job *Job, isSpeculative bool) { job.isSpeculative = isSpeculative }

// MustYield reports whether a more urgent job waits for the slot of a computing job, or that slot has been removed.
func (s *Scheduler) MustYield(job *Job, now time.Time) bool {
	s.chargeSlots(now)
	return job.stage == stageComputing && (s.isJobSuspended(job) || s.countIdleSlots(job.Pool, job.slotClass) < 0 || s.hasMoreUrgentJob(job))
}

// Preempt moves a job back to the queue if it must yield, and reports whether it did.
func (s *Scheduler) Preempt(job *Job, now time.Time) bool {
	if !s.MustYield(job, now) {
		return false
	}
	job.heldDuration, job.hasBeenPreempted = job.heldDuration+now.Sub(job.stageStart), true
	if job.slotClass == SlotLocal && job.Kind != KindImport { // Its state is in the agent's memory. An import has none between two files.
		job.minSlotClass = SlotLocal
	}
	s.setStage(job, stageComputeQueued, now)
	return true
}

func (s *Scheduler) hasMoreUrgentJob(running *Job) bool {
	canStart := s.buildStartPredicate(running.Pool, running.slotClass)
	first := s.selectFirst(func(other *Job) bool { return other == running || (canStart(other) && s.canPreempt(other, running)) })
	isPreempted := func(other *Job) bool {
		return other.stage == stageComputeQueued && other.hasBeenPreempted && !other.isPreparation()
	}
	return first != running && (running.isPreparation() || running.isHelper || s.countJobs(isPreempted) < maxPreemptedCount)
}

// FinishCompute releases job's slot. The time for which a completed task held it updates the estimates.
func (s *Scheduler) FinishCompute(job *Job, isCompleted bool, now time.Time) {
	s.chargeSlots(now)
	if isCompleted && !job.isHelper {
		s.estimates.recordCompute(job, job.heldDuration+now.Sub(job.stageStart))
	}
	s.setStage(job, stageComputed, now)
}

// Remove releases whatever job holds. The job may be queued again.
func (s *Scheduler) Remove(job *Job) {
	job.stage = stageIdle
	s.jobs = slices.DeleteFunc(s.jobs, func(other *Job) bool { return other == job })
}

// Dispatch returns the jobs that now hold a slot and those that may now upload. Call it after every other change.
func (s *Scheduler) Dispatch(now time.Time) (computeJobs, uploadJobs []*Job) {
	s.chargeSlots(now)
	for job := s.startNextUpload(now); job != nil; job = s.startNextUpload(now) {
		uploadJobs = append(uploadJobs, job)
	}
	for pool := range s.slotCounts {
		// The trusted slots come last, so that they remain for the jobs that need them.
		// The local ones come again because a one-time training may now have filled those of the workers.
		for _, class := range [...]SlotClass{SlotLocal, SlotRemote, SlotTrusted, SlotTraining, SlotLocal} {
			for range s.countIdleSlots(pool, class) {
				job := s.selectFirst(s.buildStartPredicate(pool, class))
				if job == nil {
					break
				}
				s.setStage(job, stageComputing, now)
				job.slotClass, computeJobs = class, append(computeJobs, job)
			}
		}
	}
	return computeJobs, uploadJobs
}

// EstimateBacklog returns the time that the slots or the uplink, whichever is busier, need for the scheduled jobs
// and the forecasts. It omits the later rounds that may be skipped, which the coordinator assigns and counts.
func (s *Scheduler) EstimateBacklog(now time.Time) (backlog time.Duration) {
	for pool := range s.slotCounts {
		backlog = max(backlog, s.estimatePoolBacklog(pool, false, now))
	}
	return backlog
}

// estimatePoolBacklog is EstimateBacklog for the slots of one pool. It omits the jobs that no slot can run.
func (s *Scheduler) estimatePoolBacklog(pool string, includesSkippable bool, now time.Time) time.Duration {
	var computeTime time.Duration
	uploadBytes := 0
	for _, job := range s.jobs {
		switch {
		case job.stage == stageComputeQueued && s.countSlots(job.Pool) == 0:
			continue
		case job.Pool != pool || job.isHelper || job.isPreparation() || job.Kind == KindPreview:
		case job.stage == stageComputeQueued:
			computeTime += max(0, s.EstimateCompute(job)-job.heldDuration)
		case job.stage == stageComputing:
			computeTime += max(0, s.EstimateCompute(job)-job.heldDuration-now.Sub(job.stageStart))
		}
		uploadBytes += job.uploadBytes
	}
	for class, totals := range s.futureTotals {
		if class.isSkippable && !includesSkippable {
			continue
		}
		if class.pool == pool {
			computeTime += time.Duration(totals.unitCount) * s.estimates.estimateUnit(class.costClass)
		}
		uploadBytes += totals.uploadBytes
	}
	return max(computeTime/time.Duration(max(1, s.countSlots(pool))), s.estimates.estimateUpload(uploadBytes))
}

// EstimateCompute returns the time for which job will hold a slot.
func (s *Scheduler) EstimateCompute(job *Job) time.Duration { return s.estimates.estimateCompute(job) }

// buildStartPredicate returns whether a job may take a free slot of a pool's class.
func (s *Scheduler) buildStartPredicate(pool string, class SlotClass) func(*Job) bool {
	var largeDeltas []*Job
	trainingCount, preemptibleCount := 0, 0
	for _, job := range s.jobs {
		// The limit of large deltas grows with a pool's slots, so a shared count would let a larger pool starve a smaller one.
		if job.stage >= stageComputing && job.isLarge() && job.Pool == pool {
			largeDeltas = append(largeDeltas, job)
		} else if job.stage == stageComputing && job.isOneTimeTraining() && job.slotClass == s.trainingClass {
			if trainingCount++; job.slotClass == SlotLocal && !job.isAwaited() {
				preemptibleCount++
			}
		}
	}
	// A one-time training cannot move to another machine, so it waits for a shorter job to leave the better class.
	// One for which a mix waits preempts the agent's other trainings instead.
	admitsTraining := func(job *Job) bool {
		return class == s.trainingClass || (trainingCount >= s.slotCounts[pool][s.trainingClass] && (preemptibleCount == 0 || !job.isAwaited()))
	}
	return func(job *Job) bool {
		return job.stage == stageComputeQueued && job.Pool == pool && class >= job.minSlotClass && !s.isJobSuspended(job) &&
			(!job.isOneTimeTraining() || job.minSlotClass == SlotLocal || admitsTraining(job)) &&
			(!job.isLarge() || s.admitsLargeDelta(job, largeDeltas))
	}
}

func (s *Scheduler) countJobs(isCounted func(*Job) bool) int {
	count := 0
	for _, job := range s.jobs {
		if isCounted(job) {
			count++
		}
	}
	return count
}

func (s *Scheduler) setStage(job *Job, next stage, now time.Time) {
	if job.stage == stageIdle {
		s.jobs = append(s.jobs, job)
	}
	job.stage, job.stageStart = next, now
}

func findLater(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}
