package compute

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/lru"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
)

// suspension is a bit set of reasons not to start training tasks.
type suspension uint8

const (
	suspendedByLimits suspension = 1 << iota
	suspendedByCaller
)

// dispatcher connects the scheduler to goroutines and the clock.
type dispatcher struct {
	reportBacklog func(time.Duration)
	// changeCount grows with each change of the scheduler.
	changeCount     atomic.Uint64
	failureCounters *lru.Cache[failureKey, *failureCounter]

	mutex     sync.Mutex
	scheduler *scheduler.Scheduler
	// grants holds a channel for each queued job. It is closed when the job is dispatched.
	grants           map[*scheduler.Job]chan struct{}
	suspensions      suspension
	statistics       map[string]*apiv1.TaskStatistics
	grantedSkipCount uint64
}

func newDispatcher(reportBacklog func(time.Duration)) *dispatcher {
	return &dispatcher{
		reportBacklog: reportBacklog, scheduler: scheduler.New(0),
		grants: map[*scheduler.Job]chan struct{}{}, statistics: map[string]*apiv1.TaskStatistics{},
		failureCounters: lru.NewCache[failureKey, *failureCounter](maxFailureCounterCount),
	}
}

// runWithGrant waits until the scheduler grants job a slot, and calls run, which returns the task's kind and CPU time.
func (d *dispatcher) runWithGrant(ctx context.Context, job *scheduler.Job, run func() (string, time.Duration, error)) error {
	if err := d.queueAndWait(ctx, job, func(now time.Time) { d.scheduler.QueueCompute(job, now) }); err != nil {
		return err
	}
	kind, cpuTime, err := run()
	d.updateScheduler(func(now time.Time) {
		d.scheduler.FinishCompute(job, err == nil, now)
		d.recordTask(kind, cpuTime, err == nil)
	})
	return err
}

// RunOnUplink waits until job may upload, and calls upload.
func (d *dispatcher) RunOnUplink(ctx context.Context, job *scheduler.Job, sizeBytes int, upload func() error) error {
	if err := d.queueAndWait(ctx, job, func(now time.Time) { d.scheduler.QueueUpload(job, sizeBytes, now) }); err != nil {
		return err
	}
	err := upload()
	d.updateScheduler(func(now time.Time) { d.scheduler.FinishUpload(job, err == nil, now) })
	return err
}

func (d *dispatcher) queueAndWait(ctx context.Context, job *scheduler.Job, queue func(now time.Time)) error {
	grant := make(chan struct{})
	d.updateScheduler(func(now time.Time) {
		d.grants[job] = grant
		queue(now)
	})
	return d.waitForGrant(ctx, job, grant)
}

func (d *dispatcher) waitForGrant(ctx context.Context, job *scheduler.Job, grant <-chan struct{}) error {
	select {
	case <-grant:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		d.RemoveJob(job)
		return ctx.Err()
	}
	return nil
}

// yieldSlot returns at once if job keeps its slot, and otherwise after its next grant.
func (d *dispatcher) yieldSlot(ctx context.Context, job *scheduler.Job) error {
	d.mutex.Lock()
	now := time.Now()
	if !d.scheduler.Preempt(job, now) {
		d.mutex.Unlock()
		return ctx.Err()
	}
	grant := make(chan struct{})
	d.grants[job] = grant
	d.dispatchJobsLocked(now)
	d.mutex.Unlock()
	return d.waitForGrant(ctx, job, grant)
}

// releaseIfNeeded removes a helper that must yield, and reports whether it did. One step keeps several helpers from leaving for one job.
func (d *dispatcher) releaseIfNeeded(helper *scheduler.Job) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if !d.scheduler.MustYield(helper, now) {
		return false
	}
	d.scheduler.Remove(helper)
	d.dispatchJobsLocked(now)
	return true
}

func (d *dispatcher) addSlots(pool string, class scheduler.SlotClass, count int) {
	d.updateScheduler(func(time.Time) { d.scheduler.AddSlots(pool, class, count) })
}

func (d *dispatcher) SetSpeculative(job *scheduler.Job, isSpeculative bool) {
	d.updateScheduler(func(time.Time) { d.scheduler.SetSpeculative(job, isSpeculative) })
}

// SetForecast replaces the future work of a mix. A nil forecast removes it.
func (d *dispatcher) SetForecast(mix uint64, forecast scheduler.Forecast) {
	d.updateScheduler(func(time.Time) { d.scheduler.SetForecast(mix, forecast) })
}

// RemoveJob takes job out of any stage.
func (d *dispatcher) RemoveJob(job *scheduler.Job) {
	d.updateScheduler(func(time.Time) {
		delete(d.grants, job)
		d.scheduler.Remove(job)
	})
}

func (d *dispatcher) setSuspended(reason suspension, isSuspended bool) {
	d.updateScheduler(func(time.Time) {
		d.suspensions &^= reason
		if isSuspended {
			d.suspensions |= reason
		}
		d.scheduler.SetSuspended(d.suspensions != 0)
	})
}

func (d *dispatcher) isSuspended() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.suspensions != 0
}

func (d *dispatcher) updateScheduler(update func(now time.Time)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	update(now)
	d.dispatchJobsLocked(now)
}

func (d *dispatcher) dispatchJobsLocked(now time.Time) {
	d.changeCount.Add(1)
	for _, job := range slices.Concat(d.scheduler.Dispatch(now)) {
		close(d.grants[job])
		delete(d.grants, job)
	}
	d.reportBacklog(d.scheduler.EstimateBacklog(now))
}

// ShouldSkip reports whether the studio is too loaded to compute job in time.
func (d *dispatcher) ShouldSkip(job *scheduler.Job) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.scheduler.ShouldSkip(job, time.Now())
}

// EstimateCompute returns the expected duration of job.
func (d *dispatcher) EstimateCompute(job *scheduler.Job) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.scheduler.EstimateCompute(job)
}

// RecordGrantedSkip counts a skip that the coordinator granted.
func (d *dispatcher) RecordGrantedSkip() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.grantedSkipCount++
}

func (d *dispatcher) recordTask(kind string, cpuTime time.Duration, isCompleted bool) {
	if d.statistics[kind] == nil {
		d.statistics[kind] = &apiv1.TaskStatistics{Kind: kind}
	}
	statistics := d.statistics[kind]
	statistics.CpuSeconds += cpuTime.Seconds()
	if isCompleted {
		statistics.CompletedCount++
	} else {
		statistics.AbortedCount++
	}
}

// fillStatus sets the fields of status that describe the scheduled work.
func (d *dispatcher) fillStatus(status *apiv1.AgentStatus) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	status.BacklogMs = uint32(d.scheduler.EstimateBacklog(time.Now()).Milliseconds())
	status.GrantedSkipCount = d.grantedSkipCount
	for _, kind := range slices.Sorted(maps.Keys(d.statistics)) {
		status.Tasks = append(status.Tasks, proto.CloneOf(d.statistics[kind]))
	}
}

// BuildSkip returns the request to skip job, which is for round.
func (d *dispatcher) BuildSkip(job *scheduler.Job, round uint32) *apiv1.Skip {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.scheduler.BuildSkip(job, round, time.Now())
}
