// Package external connects an agent to the trainers of models that are not built in. It translates between the agent's
// weight vectors and named tensors, and stores the models that the owner has enabled. The codec and the checks of what
// may leave the studio stay in package model.
package external

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/safetensors"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
)

const (
	// drawingSlotCount bounds a model's drawings in progress, each of which holds a whole generator.
	drawingSlotCount = 2
	// maxDrawLossCount bounds the leases of one drawing, which may itself be what ends its trainers.
	maxDrawLossCount = 3
	// silenceMemoryDuration is how long a lease that was lost to silence counts, beyond the silence that it allows.
	silenceMemoryDuration = time.Hour
	// reconnectTimeout is how long after the agent's start or a takeover a drawing waits for a running trainer, which retries every second.
	reconnectTimeout, reconnectPollInterval = 5 * time.Second, 50 * time.Millisecond
)

// errHolderChanged ends a drawing's wait in a queue that findDrawHolder no longer selects.
var errHolderChanged = errors.New("the trainer's slots have changed")

// Trainer stands for all trainer processes of one model.
type Trainer struct {
	layout       *model.Layout
	broker       *lease.Broker
	drawingSlots *semaphore.Weighted
	startTime    time.Time

	mutex sync.Mutex // guards the fields below
	// extendedSilence replaces lease.HeartbeatTimeout until extensionEndTime. It doubles when a lease is lost to silence, so that trainers
	// that block their heartbeats do not take one task from each other forever.
	extendedSilence  time.Duration
	extensionEndTime time.Time
}

// NewTrainer returns the trainer of a model. Its tasks wait until a process attaches.
func NewTrainer(layout *model.Layout, broker *lease.Broker) *Trainer {
	return &Trainer{layout: layout, broker: broker, drawingSlots: semaphore.NewWeighted(drawingSlotCount), startTime: time.Now()}
}

// HolderName is the lease holder's name of every external trainer.
const HolderName = "the external trainer"

func (t *Trainer) getHolder() lease.Holder {
	return lease.Holder{Queue: t.layout.GetManifest().GetName(), Name: HolderName}
}

// getDrawHolder returns the holder of the slots that only draw. No model's name has a space.
func (t *Trainer) getDrawHolder() lease.Holder {
	return lease.Holder{Queue: t.getHolder().Queue + " draw", Name: HolderName}
}

// AcquireLease waits for a task on behalf of a trainer process.
func (t *Trainer) AcquireLease(ctx context.Context, request *apiv1.AcquireTaskRequest) *apiv1.Lease {
	holder := t.getHolder()
	if request.GetIsDrawOnly() {
		holder = t.getDrawHolder()
	}
	// The broker keeps the image format, because an open call outlives its Trainer if the model is disabled and enabled.
	t.broker.RecordRequest(holder, request)
	return t.broker.AcquireLease(ctx, holder, nil, nil)
}

// DescribeModel returns the model with the state of its trainer.
func (t *Trainer) DescribeModel() *apiv1.LocalModel {
	activity := t.broker.GetActivity(t.getHolder())
	return &apiv1.LocalModel{
		Manifest: t.layout.GetManifest(), IsTrainerAttached: activity.IsAttached, TrainerTasks: activity.Tasks,
	}
}

// Execute runs a round or generator task, and returns its CPU time also when it fails. reportProgress may be nil.
// checkWait is the lease.Task.CheckWait of each lease.
func (t *Trainer) Execute(
	ctx context.Context, task *apiv1.TrainingTask, reportProgress func(*apiv1.GeneratorResult), checkWait func() error,
) (*apiv1.TrainingResult, time.Duration, error) {
	encoded, err := encodeTask(t.layout.GetManifest(), task)
	if err != nil {
		return nil, 0, err
	}
	checkReport := func(report *apiv1.CompleteTaskRequest) error {
		// A trainer that predates named styles has used the default style's pairs, which may be shared less widely.
		if report.GetStyle() != task.GetStyle() {
			return fmt.Errorf("style is %.80q, expected %q; update the trainer's sketchmix package",
				report.GetStyle(), task.GetStyle())
		}
		if task.GetRound() != nil {
			return decodeRoundResult(t.layout, task.GetRound(), report)
		}
		if err := safetensors.CheckFiniteValues(report.GetResult().GetGenerator().GetGenerator()); err != nil {
			return fmt.Errorf("generator: %w", err)
		}
		return nil
	}
	report, err := t.runTask(ctx, lease.Task{
		Queue: t.getHolder().Queue, Lease: encoded, CheckWait: checkWait, CheckReport: checkReport,
		ReportProgress: func(progress *apiv1.GeneratorResult) {
			if len(progress.GetGenerator()) > 0 && safetensors.CheckFiniteValues(progress.GetGenerator()) != nil {
				progress.Generator = nil
			}
			if reportProgress != nil {
				reportProgress(progress)
			}
		},
	})
	return report.GetResult(), lease.GetCPUTime(report), err
}

func (t *Trainer) getRoundTimeout() time.Duration {
	return time.Duration(t.layout.GetManifest().GetRoundTimeoutMs()) * time.Millisecond
}

func (t *Trainer) runTask(ctx context.Context, task lease.Task) (*apiv1.CompleteTaskRequest, error) {
	const maxSilence = lease.HeartbeatTimeout << 10
	task.ProgressTimeout, task.MaxSilence = t.getRoundTimeout(), lease.HeartbeatTimeout
	t.mutex.Lock()
	if time.Now().Before(t.extensionEndTime) {
		task.MaxSilence = t.extendedSilence
	}
	t.mutex.Unlock()
	report, err := t.broker.RunTask(ctx, task)
	if errors.Is(err, lease.ErrSilent) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.extendedSilence = min(2*task.MaxSilence, maxSilence)
		t.extensionEndTime = time.Now().Add(silenceMemoryDuration + t.extendedSilence)
	}
	return report, err
}

// Generator is a stored generator that draws through the trainer.
type Generator struct {
	ctx     context.Context
	trainer *Trainer
	encoded []byte
	styles  []*apiv1.GeneratorStyle
	format  *apiv1.AcquireTaskRequest
}

// AcquireDrawingSlot waits until the model's other drawings leave memory for one more generator.
func (t *Trainer) AcquireDrawingSlot(ctx context.Context) (releaseSlot func(), err error) {
	if err := t.drawingSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	return func() { t.drawingSlots.Release(1) }, nil
}

// findDrawHolder returns an attached holder and its image format, or a refusal. It prefers the slots that only draw.
func (t *Trainer) findDrawHolder() (lease.Holder, *apiv1.AcquireTaskRequest, error) {
	for _, holder := range []lease.Holder{t.getDrawHolder(), t.getHolder()} {
		if activity := t.broker.GetActivity(holder); activity.IsAttached {
			return holder, activity.LatestRequest, nil
		}
	}
	return lease.Holder{}, nil, apiv1.NewInvalidRequest(
		"model %q draws through its external trainer, and none is attached; start it, or use `sketchmix mix export`",
		t.getHolder().Queue)
}

// runDrawTask waits only while a trainer is attached, and gives a lost lease to the next one.
func (t *Trainer) runDrawTask(ctx context.Context, task lease.Task) (*apiv1.CompleteTaskRequest, error) {
	var lossErr error
	for lossCount := 0; lossCount < maxDrawLossCount; {
		holder, _, err := t.findDrawHolder()
		if err != nil {
			return nil, cmp.Or(lossErr, err)
		}
		task.Queue, task.CheckWait = holder.Queue, func() error {
			if current, _, _ := t.findDrawHolder(); current != holder {
				return errHolderChanged
			}
			return nil
		}
		if report, err := t.runTask(ctx, task); errors.Is(err, lease.ErrLost) {
			lossErr, lossCount = err, lossCount+1
		} else if !errors.Is(err, errHolderChanged) {
			return report, err
		}
	}
	return nil, lossErr
}

// OpenGenerator returns a refusal unless a trainer is attached. ctx bounds the calls of Draw.
func (t *Trainer) OpenGenerator(ctx context.Context, encoded []byte, styles []*apiv1.GeneratorStyle) (*Generator, error) {
	_, format, err := t.findDrawHolder()
	for err != nil && time.Since(t.startTime) < reconnectTimeout && clock.Sleep(ctx, reconnectPollInterval) == nil {
		_, format, err = t.findDrawHolder()
	}
	if err != nil {
		return nil, err
	}
	return &Generator{ctx: ctx, trainer: t, encoded: encoded, styles: styles, format: format}, nil
}

// GetImageSize returns the width and height of photos and sketches in pixels.
func (g *Generator) GetImageSize() int { return int(g.format.GetImageSize()) }

// GetChannelCount returns the number of values per pixel of a photo.
func (g *Generator) GetChannelCount() int { return max(1, int(g.format.GetChannelCount())) }

// Draw has the contract of gan.Generator.Draw. It takes a slot that only draws if the trainer has one, and otherwise the
// next free slot, ahead of the scheduled tasks. A trainer that sends heartbeats has the round timeout for each photo.
func (g *Generator) Draw(photos []uint8, weights map[string]float64, seed uint64) ([]uint8, error) {
	draw := &apiv1.DrawTask{
		Generator: g.encoded, Photos: photos, ImageSize: g.format.GetImageSize(),
		ChannelCount: uint32(g.GetChannelCount()), Seed: seed,
	}
	for _, style := range g.styles {
		member := &apiv1.MemberStyle{Studio: style.GetStudio(), Style: style.GetStyle(), Weight: style.GetWeight()}
		if weights != nil {
			member.Weight = weights[member.GetLabel()]
		}
		draw.Members = append(draw.Members, member)
	}
	photoCount := len(photos) / (g.GetImageSize() * g.GetImageSize() * g.GetChannelCount())
	task := lease.Task{
		Lease: &apiv1.Lease{Draw: draw}, ProgressGracePeriod: time.Duration(photoCount-1) * g.trainer.getRoundTimeout(),
	}
	task.CheckReport = func(report *apiv1.CompleteTaskRequest) error {
		if expected := len(photos) / g.GetChannelCount(); len(report.GetSketches()) != expected {
			return fmt.Errorf("sketches has %d pixels, expected %d as in photos", len(report.GetSketches()), expected)
		}
		return nil
	}
	report, err := g.trainer.runDrawTask(g.ctx, task)
	return report.GetSketches(), err
}
