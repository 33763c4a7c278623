package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
)

// task is a delta that a studio owes.
type task struct {
	studio      *studio
	mix         *mix
	memberIndex int
	header      *apiv1.DeltaHeader
	// digest is set before UploadDelta returns.
	digest []byte
}

// taskPool returns its tasks in random order, so that the deltas of a round arrive far apart, as real ones do.
type taskPool struct {
	// hasTask wakes one waiting caller of takeTask, which wakes the next.
	hasTask chan struct{}

	mutex sync.Mutex // guards tasks
	tasks []*task
}

func newTaskPool() *taskPool { return &taskPool{hasTask: make(chan struct{}, 1)} }

func (p *taskPool) addTask(added *task) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tasks = append(p.tasks, added)
	p.wakeCaller()
}

func (p *taskPool) wakeCaller() {
	select {
	case p.hasTask <- struct{}{}:
	default:
	}
}

// takeTask returns nil once ctx has ended.
func (p *taskPool) takeTask(ctx context.Context) *task {
	for ctx.Err() == nil {
		if taken := p.removeRandomTask(); taken != nil {
			return taken
		}
		select {
		case <-p.hasTask:
		case <-ctx.Done():
		}
	}
	return nil
}

func (p *taskPool) removeRandomTask() *task {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.tasks) == 0 {
		return nil
	}
	index, last := rand.N(len(p.tasks)), len(p.tasks)-1
	taken := p.tasks[index]
	p.tasks[index], p.tasks[last] = p.tasks[last], nil
	if p.tasks = p.tasks[:last]; last > 0 {
		p.wakeCaller()
	}
	return taken
}

// measureLoad returns when every upload that it started has its answer.
func (r *run) measureLoad() (*Report, error) {
	r.Logger.Info("next step", "step", "apply the load", "warmup", r.Warmup, "duration", r.Duration)
	startTime := time.Now().Add(r.Warmup)
	r.recorder.setWindow(startTime, r.Duration)
	ctx, cancel := context.WithDeadline(r.ctx, startTime.Add(r.Duration))
	defer cancel()
	var uploads sync.WaitGroup
	if r.UploadsPerSecond > 0 {
		uploads.Go(func() { r.scheduleUploads(ctx, &uploads) })
	} else {
		for range r.InflightCount {
			uploads.Go(func() {
				for next := r.ready.takeTask(ctx); next != nil; next = r.ready.takeTask(ctx) {
					r.uploadDelta(next, time.Now())
				}
			})
		}
	}
	if r.flood != nil {
		uploads.Go(func() { r.flood.sendRequests(ctx, startTime.Add((r.Duration / 2).Truncate(time.Second))) })
	}
	_ = clock.SleepUntil(ctx, startTime)
	before := r.Admin.ReadNodeMetrics(r.ctx)
	<-ctx.Done()
	after := r.Admin.ReadNodeMetrics(r.ctx)
	timeout := time.AfterFunc(stepTimeout, func() {
		r.fail(fmt.Errorf("some uploads had no answer %v after the load ended", stepTimeout))
	})
	defer timeout.Stop()
	uploads.Wait()
	report := r.recorder.buildReport(r.Config, before, after)
	if r.flood != nil {
		report.Flood = r.flood.buildReport(r.recorder)
	}
	return report, context.Cause(r.ctx)
}

// scheduleUploads starts uploads at the times of a Poisson process, whatever the answers. If no task is ready at such a
// time, the wait for one counts as latency.
func (r *run) scheduleUploads(ctx context.Context, uploads *sync.WaitGroup) {
	for scheduledTime := time.Now(); ; {
		scheduledTime = scheduledTime.Add(time.Duration(min(rand.ExpFloat64()/r.UploadsPerSecond,
			(r.Warmup+r.Duration).Seconds()) * float64(time.Second)))
		_ = clock.SleepUntil(ctx, scheduledTime)
		next, startTime := r.ready.takeTask(ctx), scheduledTime
		if next == nil {
			return
		}
		uploads.Go(func() { r.uploadDelta(next, startTime) })
	}
}

// payloadPool holds the memory of acknowledged deltas.
var payloadPool = sync.Pool{New: func() any { return new([]byte) }}

func (r *run) uploadDelta(next *task, scheduledTime time.Time) {
	next.mix.uploadMutex.RLock()
	defer next.mix.uploadMutex.RUnlock()
	if next.mix.isClosed {
		return
	}
	sender, slot := next.studio, slotKey{next.header.GetRound(), uint32(next.memberIndex)}
	buffer := payloadPool.Get().(*[]byte)
	payload := next.mix.generateDelta(*buffer, r.layout, next.header.GetPhase(), slot)
	sender.uploads.Store(next.header, next)
	defer sender.uploads.Delete(next.header)
	err := sender.workstations[rand.N(len(sender.workstations))].UploadDelta(r.ctx, next.header, payload)
	switch code := apiv1.FindRefusal(err).GetCode(); {
	case err == nil:
		r.recorder.recordAcknowledgement(scheduledTime, len(payload))
		next.mix.recordAcknowledgement(slot, next.digest)
		*buffer = payload
		payloadPool.Put(buffer)
	case code == apiv1.RefusalCode_REFUSAL_CODE_ROUND_CLOSED || code == apiv1.RefusalCode_REFUSAL_CODE_MIX_ENDED:
		r.checks.lateUploads.Add(1)
	default:
		r.fail(fmt.Errorf("upload for round %d of mix %d: %w", slot.round, next.header.GetMix(), err))
	}
}
