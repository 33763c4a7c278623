// Package external connects an agent to the trainers of models that are not built in. It translates between the agent's
// weight vectors and named tensors, and stores the models that the owner has enabled. The codec and the checks of what
// may leave the studio stay in package model.
package external

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/safetensors"
	"github.com/sketchmix/sketchmix/internal/studio/lease"
)

// maxLeaseCount bounds the leases of one attempt, because the task itself may be what ends the trainers.
const maxLeaseCount = 3

// Trainer stands for all trainer processes of one model. It implements executor.Executor.
type Trainer struct {
	layout *model.Layout
	broker *lease.Broker
	logger *slog.Logger
	// imageSize is that of the process that asked for a task last.
	imageSize atomic.Uint32
}

// NewTrainer returns the trainer of a model. Its tasks wait until a process attaches.
func NewTrainer(layout *model.Layout, broker *lease.Broker, logger *slog.Logger) *Trainer {
	return &Trainer{layout: layout, broker: broker, logger: logger}
}

// HolderName is the lease holder's name of every external trainer.
const HolderName = "the external trainer"

func (t *Trainer) getHolder() lease.Holder {
	return lease.Holder{Queue: t.layout.GetManifest().GetName(), Name: HolderName}
}

// AcquireLease waits for a task on behalf of a process that draws photos of imageSize×imageSize pixels.
func (t *Trainer) AcquireLease(ctx context.Context, imageSize uint32) *apiv1.Lease {
	t.imageSize.Store(imageSize)
	return t.broker.AcquireLease(ctx, t.getHolder(), nil, nil)
}

// DescribeModel returns the model with the state of its trainer.
func (t *Trainer) DescribeModel() *apiv1.LocalModel {
	activity := t.broker.GetActivity(t.getHolder())
	return &apiv1.LocalModel{Manifest: t.layout.GetManifest(), IsTrainerAttached: activity.IsAttached, TrainerTasks: activity.Tasks}
}

// Execute runs a round or a generator task.
func (t *Trainer) Execute(ctx context.Context, task *apiv1.TrainingTask, reportProgress func(*apiv1.GeneratorResult)) (*apiv1.TrainingResult, time.Duration, error) {
	encoded, err := encodeTask(t.layout.GetManifest(), task)
	if err != nil {
		return nil, 0, err
	}
	report, err := t.runTask(ctx, encoded, reportProgress, func(report *apiv1.CompleteTaskRequest) error {
		if task.GetRound() != nil {
			return decodeRoundResult(t.layout, task.GetRound(), report)
		}
		if _, err := safetensors.AddMetadata(report.GetResult().GetGenerator().GetGenerator(), nil); err != nil {
			return fmt.Errorf("generator: %w", err)
		}
		return nil
	})
	return report.GetResult(), lease.GetCPUTime(report), err
}

func (t *Trainer) runTask(ctx context.Context, encoded *apiv1.Lease, reportProgress func(*apiv1.GeneratorResult), checkReport func(*apiv1.CompleteTaskRequest) error) (*apiv1.CompleteTaskRequest, error) {
	task := lease.Task{
		Queue: t.getHolder().Queue, Lease: encoded, ReportProgress: reportProgress, CheckReport: checkReport,
		ProgressTimeout: time.Duration(t.layout.GetManifest().GetRoundTimeoutMs()) * time.Millisecond,
	}
	for leaseCount := 1; ; leaseCount++ {
		report, err := t.broker.RunTask(ctx, task)
		// A designer waits for a drawing, and no other trainer may come.
		if !errors.Is(err, lease.ErrLost) || leaseCount == maxLeaseCount || encoded.GetDraw() != nil {
			return report, err
		}
		t.logger.Warn("a task waits for the next trainer", "model", task.Queue, "error", err)
	}
}

// Generator is a stored generator that draws through the trainer.
type Generator struct {
	ctx       context.Context
	trainer   *Trainer
	encoded   []byte
	styles    []*apiv1.GeneratorStyle
	imageSize uint32
}

// OpenGenerator returns a refusal unless a trainer is attached. ctx bounds the calls of Draw.
func (t *Trainer) OpenGenerator(ctx context.Context, encoded []byte, styles []*apiv1.GeneratorStyle) (*Generator, error) {
	if !t.DescribeModel().GetIsTrainerAttached() {
		return nil, apiv1.NewInvalidRequest("model %q draws through its external trainer, and none is attached; start it, or use `sketchmix mix export`", t.getHolder().Queue)
	}
	return &Generator{ctx: ctx, trainer: t, encoded: encoded, styles: styles, imageSize: t.imageSize.Load()}, nil
}

// GetImageSize returns the width and height of photos and sketches in pixels.
func (g *Generator) GetImageSize() int { return int(g.imageSize) }

// Draw has the contract of gan.Generator.Draw. It takes the trainer's next free slot, ahead of the scheduled tasks.
func (g *Generator) Draw(photos []uint8, weights map[string]float64, seed uint64) ([]uint8, error) {
	task := &apiv1.DrawTask{Generator: g.encoded, Photos: photos, ImageSize: g.imageSize, Seed: seed}
	for _, style := range g.styles {
		member := &apiv1.MemberStyle{Studio: style.GetStudio(), Weight: style.GetWeight()}
		if weights != nil {
			member.Weight = weights[style.GetStudio()]
		}
		task.Members = append(task.Members, member)
	}
	report, err := g.trainer.runTask(g.ctx, &apiv1.Lease{Draw: task}, nil, func(report *apiv1.CompleteTaskRequest) error {
		if len(report.GetSketches()) != len(photos) {
			return fmt.Errorf("sketches has %d pixels, expected %d as in photos", len(report.GetSketches()), len(photos))
		}
		return nil
	})
	return report.GetSketches(), err
}
