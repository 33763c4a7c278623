package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/lab/loadmodel"
	"github.com/sketchmix/sketchmix/internal/model"
)

const smallBytes, largeBytes = 20_000, 390_000

var startTime = time.Unix(1_000_000, 0)

func queueJobs(scheduler *Scheduler, jobs ...*Job) {
	for _, job := range jobs {
		scheduler.QueueCompute(job, startTime)
	}
}

// runNextJob dispatches exactly one job and completes it after duration.
func runNextJob(t *testing.T, scheduler *Scheduler, now time.Time, duration time.Duration) *Job {
	jobs, _ := scheduler.Dispatch(now)
	require.Len(t, jobs, 1)
	scheduler.FinishCompute(jobs[0], true, now.Add(duration))
	scheduler.Remove(jobs[0])
	return jobs[0]
}

func TestJobsRunByRankAndThenEarliestDeadline(t *testing.T) {
	expected := []*Job{
		{Kind: KindImport, RequestTime: startTime.Add(time.Hour)},
		{Kind: KindRound, RequestTime: startTime.Add(roundLatency), LaterRoundCount: 3},
		{Kind: KindRound, RequestTime: startTime, Mix: 5},
		{Kind: KindRound, RequestTime: startTime, Mix: 9},
		{Kind: KindGenerator, RequestTime: startTime.Add(time.Second)},
		{Kind: KindRound, RequestTime: startTime.Add(time.Minute)},
		{Kind: KindPretrain, RequestTime: startTime},
		{Kind: KindRecovery, RequestTime: startTime.Add(-time.Hour)},
		{Kind: KindRound, RequestTime: startTime, isSpeculative: true},
	}
	rapid.Check(t, func(property *rapid.T) {
		scheduler := New(1)
		queueJobs(scheduler, rapid.Permutation(expected).Draw(property, "arrivals")...)
		for _, job := range expected {
			require.Same(property, job, runNextJob(t, scheduler, startTime, 0))
		}
	})
}

func TestGeneratorsAndRoundsDoNotStarveEachOther(t *testing.T) {
	scheduler := New(1)
	queueJobs(scheduler, &Job{Kind: KindGenerator, Mix: 1})
	runNextJob(t, scheduler, startTime, 10*time.Second)
	queueJobs(scheduler, &Job{Kind: KindGenerator, Mix: 2, RequestTime: startTime},
		&Job{Kind: KindGenerator, Mix: 3, RequestTime: startTime.Add(20 * time.Second)})
	var generatorStarts []time.Duration
	for elapsed := time.Duration(0); elapsed < time.Minute; elapsed += time.Second {
		now := startTime.Add(elapsed)
		scheduler.QueueCompute(&Job{Kind: KindRound, RequestTime: now}, now)
		for runNextJob(t, scheduler, now, 10*time.Second).Kind == KindGenerator {
			generatorStarts = append(generatorStarts, elapsed)
		}
	}
	require.Equal(t, []time.Duration{21 * time.Second, 41 * time.Second}, generatorStarts)
}

func TestUrgentRoundPreemptsGeneratorWhoseEstimateOmitsTheWait(t *testing.T) {
	scheduler := New(1)
	generator := &Job{Kind: KindGenerator, RequestTime: startTime, PartnerCount: 2}
	queueJobs(scheduler, generator)
	scheduler.Dispatch(startTime)
	queueJobs(scheduler, &Job{Kind: KindRound, RequestTime: startTime.Add(time.Hour)},
		&Job{Kind: KindRound, RequestTime: startTime, isSpeculative: true})
	require.False(t, scheduler.Preempt(generator, startTime))

	urgent := &Job{Kind: KindRound, RequestTime: startTime}
	queueJobs(scheduler, urgent)
	require.True(t, scheduler.Preempt(generator, startTime.Add(time.Second)))
	require.Same(t, urgent, runNextJob(t, scheduler, startTime.Add(time.Second), time.Second))
	require.Same(t, generator, runNextJob(t, scheduler, startTime.Add(time.Minute), 3*time.Second))
	require.Equal(t, 2*time.Second, scheduler.EstimateCompute(&Job{Kind: KindGenerator, PartnerCount: 1}))
}

func TestAssemblyPreemptsTheTrainingOfALaterMix(t *testing.T) {
	newMix := func(ageSeconds int64) *apiv1.Mix {
		return &apiv1.Mix{Spec: &apiv1.MixSpec{Request: &apiv1.MixRequest{UsesDeposits: true}, CreatedUnixMs: startTime.UnixMilli() - 1000*ageSeconds}}
	}
	scheduler, running := New(1), NewPartnerJob(newMix(5), KindGenerator, false)
	queueJobs(scheduler, running)
	scheduler.Dispatch(startTime)
	queueJobs(scheduler, NewPartnerJob(newMix(9), KindGenerator, false), NewGeneratorJob(newMix(0), ""))
	require.False(t, scheduler.Preempt(running, startTime))
	assembly := NewGeneratorJob(newMix(10), "")
	queueJobs(scheduler, assembly)
	require.True(t, scheduler.Preempt(running, startTime))
	require.Same(t, assembly, runNextJob(t, scheduler, startTime, 0))
}

func TestForecastOmitsSkippedRounds(t *testing.T) {
	definition, err := loadmodel.NewModel(125_000)
	require.NoError(t, err)
	layout, err := model.NewLayout(definition)
	require.NoError(t, err)
	membership := Membership{Spec: &apiv1.MixSpec{Number: 1, Request: &apiv1.MixRequest{
		BudgetBytes: apiv1.MaxBudgetBytes, Cohort: []*apiv1.Share{{}},
	}}, Layout: layout, MemberIndex: 1}
	status := &apiv1.MixStatus{
		State: apiv1.MixState_MIX_STATE_RUNNING, Version: 2, Quorum: 2, Members: []*apiv1.MemberStatus{{}, {}, {}},
	}
	scheduler := New(1)
	requireBacklog := func(expectedSeconds float64) {
		scheduler.SetForecast(1, membership.BuildForecast(status))
		require.InDelta(t, expectedSeconds, scheduler.EstimateBacklog(startTime).Seconds(), 0.001)
	}
	requireBacklog(1) // Each delta takes 1 s.
	require.InDelta(t, 9, scheduler.estimatePoolBacklog("", true, startTime).Seconds(), 0.001)
	status.Members[1].Role = apiv1.MemberRole_MEMBER_ROLE_SKIPPED
	requireBacklog(1) // The other two members can deliver all but the row.
	status.Members[2].DropReason = "left"
	requireBacklog(9)
	require.False(t, scheduler.ShouldSkip(&Job{Kind: KindRound, Mix: 1, IsSkippable: true}, startTime))
	require.True(t, scheduler.ShouldSkip(&Job{Kind: KindRound, Mix: 2, IsSkippable: true}, startTime))
	status.State = apiv1.MixState_MIX_STATE_WAITING
	requireBacklog(0)
	require.Empty(t, scheduler.forecasts)
}

func TestBacklogFollowsMeasuredTimesAndDecidesSkips(t *testing.T) {
	scheduler := New(2)
	queueJobs(scheduler, &Job{Kind: KindRound})
	runNextJob(t, scheduler, startTime, time.Second)
	skippable := &Job{Kind: KindRound, IsSkippable: true}
	require.False(t, scheduler.ShouldSkip(skippable, startTime))
	for range 10 {
		queueJobs(scheduler, &Job{Kind: KindRound})
	}
	require.Equal(t, 5*time.Second, scheduler.EstimateBacklog(startTime))
	require.True(t, scheduler.ShouldSkip(skippable, startTime))
	require.False(t, scheduler.ShouldSkip(&Job{Kind: KindRound}, startTime))
	skippable.RoundCount = 10
	require.False(t, scheduler.ShouldSkip(skippable, startTime), "the backlog is shorter than one mix")
}

func TestUplinkEstimateExcludesTimeSpentBehindAnotherUpload(t *testing.T) {
	scheduler := New(1)
	now := startTime
	for range 20 {
		first, second := &Job{Kind: KindRound}, &Job{Kind: KindRound}
		scheduler.QueueUpload(first, largeBytes, now)
		scheduler.QueueUpload(second, largeBytes, now)
		_, uploads := scheduler.Dispatch(now)
		require.Len(t, uploads, 2)
		for _, job := range uploads {
			now = now.Add(10 * time.Second)
			scheduler.FinishUpload(job, true, now)
		}
	}
	queueJobs(scheduler, &Job{Kind: KindRound, EstimatedDeltaBytes: largeBytes})
	require.InDelta(t, 10, scheduler.EstimateBacklog(now).Seconds(), 0.01)
}

func TestFullUplinkDelaysLargeDeltasOnly(t *testing.T) {
	scheduler := New(8)
	for mix := range uint64(8) {
		queueJobs(scheduler, &Job{Kind: KindRound, Mix: mix, EstimatedDeltaBytes: largeBytes})
	}
	small := &Job{Kind: KindRound, Mix: 99, EstimatedDeltaBytes: 600}
	queueJobs(scheduler, small)
	computing, _ := scheduler.Dispatch(startTime)
	require.Len(t, computing, maxLargeUploadCount+2)
	for _, job := range computing {
		scheduler.FinishCompute(job, true, startTime)
		scheduler.QueueUpload(job, job.EstimatedDeltaBytes, startTime)
	}
	next, uploads := scheduler.Dispatch(startTime)
	require.Empty(t, next)
	require.Equal(t, []*Job{computing[0], computing[1], small}, uploads)
}

func TestSpeculativeDeltaWaitsForIdleUplinkOrDeniedSkip(t *testing.T) {
	scheduler := New(1)
	first, speculative := &Job{Kind: KindRound}, &Job{Kind: KindRound, isSpeculative: true}
	scheduler.QueueUpload(first, speculativeWindowBytes, startTime)
	scheduler.QueueUpload(speculative, 600, startTime)
	_, uploads := scheduler.Dispatch(startTime)
	require.Equal(t, []*Job{first}, uploads)
	scheduler.SetSpeculative(speculative, false)
	_, uploads = scheduler.Dispatch(startTime)
	require.Equal(t, []*Job{speculative}, uploads)
}

func TestSmallUploadsBeyondTheWindowWaitInDeadlineOrder(t *testing.T) {
	scheduler := New(1)
	jobs := []*Job{{Kind: KindRound, Mix: 1}, {Kind: KindRound, Mix: 2}, {Kind: KindRound, Mix: 3}}
	for _, job := range slices.Backward(jobs) {
		scheduler.QueueUpload(job, smallUploadWindowBytes/2, startTime)
	}
	_, uploads := scheduler.Dispatch(startTime)
	require.Equal(t, jobs[:2], uploads)
}

// driver tracks, apart from the scheduler, which jobs wait for and hold each resource.
type driver struct {
	scheduler                                         *Scheduler
	now                                               time.Time
	computeQueued, computing, uploadQueued, uploading []*Job
}

func removeJob(jobs *[]*Job, job *Job) bool {
	index := slices.Index(*jobs, job)
	if index >= 0 {
		*jobs = slices.Delete(*jobs, index, index+1)
	}
	return index >= 0
}

func countLargeJobs(jobs []*Job) (count int) {
	for _, job := range jobs {
		if job.EstimatedDeltaBytes == largeBytes {
			count++
		}
	}
	return count
}

func (d *driver) dispatchAndCheck(t *rapid.T) {
	computeJobs, uploadJobs := d.scheduler.Dispatch(d.now)
	require.False(t, d.scheduler.isSuspended && len(computeJobs) > 0)
	for _, job := range computeJobs {
		require.True(t, removeJob(&d.computeQueued, job), "dispatched a job that was not queued")
	}
	for _, job := range uploadJobs {
		require.True(t, removeJob(&d.uploadQueued, job), "dispatched an upload that was not queued")
	}
	d.computing, d.uploading = append(d.computing, computeJobs...), append(d.uploading, uploadJobs...)
	slotCount := d.scheduler.countSlots("")
	require.LessOrEqual(t, len(d.computing), slotCount)
	require.LessOrEqual(t, countLargeJobs(d.uploading), maxLargeUploadCount)
	require.LessOrEqual(t, countLargeJobs(slices.Concat(d.computing, d.uploadQueued, d.uploading)), maxLargeUploadCount+slotCount)
	if len(d.uploadQueued) > countLargeJobs(d.uploadQueued) {
		require.GreaterOrEqual(t, smallBytes*(len(d.uploading)-countLargeJobs(d.uploading)),
			smallUploadWindowBytes, "a small upload waits")
	}
	if countLargeJobs(d.uploadQueued) > 0 {
		require.Equal(t, maxLargeUploadCount, countLargeJobs(d.uploading), "the uplink is idle")
	}
	if len(d.computing) < slotCount && !d.scheduler.isSuspended {
		require.Len(t, d.computeQueued, countLargeJobs(d.computeQueued), "a slot is idle")
	}
	require.GreaterOrEqual(t, d.scheduler.EstimateBacklog(d.now), time.Duration(0))
}

func (d *driver) finishCompute(job *Job) {
	removeJob(&d.computing, job)
	d.scheduler.FinishCompute(job, true, d.now)
	if job.Kind != KindRound {
		d.scheduler.Remove(job)
		return
	}
	d.scheduler.QueueUpload(job, job.EstimatedDeltaBytes, d.now)
	d.uploadQueued = append(d.uploadQueued, job)
}

func (d *driver) finishUpload(job *Job) {
	removeJob(&d.uploading, job)
	d.scheduler.FinishUpload(job, true, d.now)
}

func drawJob(t *rapid.T, jobs []*Job) *Job {
	if len(jobs) == 0 {
		t.Skip("no job")
	}
	return rapid.SampledFrom(jobs).Draw(t, "job")
}

func TestAnySequenceKeepsLimitsWastesNoResourceAndDrains(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		state := &driver{scheduler: New(rapid.IntRange(1, 4).Draw(t, "slotCount")), now: startTime}
		t.Repeat(map[string]func(*rapid.T){
			"": state.dispatchAndCheck,
			"queue": func(t *rapid.T) {
				for range rapid.IntRange(1, 5).Draw(t, "jobCount") {
					job := &Job{Kind: rapid.SampledFrom([]Kind{KindRound, KindRound, KindGenerator, KindRecovery}).Draw(t,
						"kind"), Mix: rapid.Uint64Range(1, 9).Draw(t, "mix")}
					if job.Kind == KindRound {
						job.EstimatedDeltaBytes = rapid.SampledFrom([]int{smallBytes, largeBytes}).Draw(t, "deltaBytes")
					}
					state.scheduler.QueueCompute(job, state.now)
					state.computeQueued = append(state.computeQueued, job)
				}
			},
			"finishCompute": func(t *rapid.T) { state.finishCompute(drawJob(t, state.computing)) },
			"preempt": func(t *rapid.T) {
				if job := drawJob(t, state.computing); job.Kind != KindRound && state.scheduler.Preempt(job, state.now) {
					removeJob(&state.computing, job)
					state.computeQueued = append(state.computeQueued, job)
				}
			},
			"finishUpload": func(t *rapid.T) { state.finishUpload(drawJob(t, state.uploading)) },
			"remove": func(t *rapid.T) {
				job := drawJob(t, slices.Concat(state.computeQueued, state.computing, state.uploadQueued, state.uploading))
				state.scheduler.Remove(job)
				for _, jobs := range []*[]*Job{&state.computeQueued, &state.computing, &state.uploadQueued, &state.uploading} {
					removeJob(jobs, job)
				}
			},
			"suspend": func(t *rapid.T) { state.scheduler.SetSuspended(rapid.Bool().Draw(t, "isSuspended")) },
			"advanceClock": func(t *rapid.T) {
				state.now = state.now.Add(time.Duration(rapid.IntRange(0, 30_000).Draw(t, "elapsedMs")) * time.Millisecond)
			},
		})
		state.scheduler.SetSuspended(false)
		for state.dispatchAndCheck(t); len(state.computing)+len(state.uploading) > 0; state.dispatchAndCheck(t) {
			if len(state.computing) > 0 {
				state.finishCompute(state.computing[0])
			} else {
				state.finishUpload(state.uploading[0])
			}
		}
		require.Empty(t, state.computeQueued)
		require.Empty(t, state.scheduler.jobs)
		require.Zero(t, state.scheduler.EstimateBacklog(state.now))
	})
}

func TestJobWaitsForASlotOfItsOwnPool(t *testing.T) {
	scheduler := New(1)
	external := &Job{Kind: KindRound, Mix: 1, Pool: "external", EstimatedDeltaBytes: largeBytes}
	builtIn := &Job{Kind: KindRound, Mix: 2}
	queueJobs(scheduler, external, builtIn)
	require.Same(t, builtIn, runNextJob(t, scheduler, startTime, 0))
	require.Zero(t, scheduler.EstimateBacklog(startTime))
	scheduler.AddSlots("external", SlotRemote, 1)
	require.Positive(t, scheduler.EstimateBacklog(startTime))
	require.Same(t, external, runNextJob(t, scheduler, startTime, 0))
}
