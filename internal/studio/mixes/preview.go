package mixes

import (
	"context"

	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// replacePreview starts decision.preview. The mix does not depend on it, so it is not repeated after a failure.
func (m *liveMix) replacePreview() {
	m.cancelPreview()
	ctx, cancel := context.WithCancel(m.ctx)
	m.cancelPreview = cancel
	work := m.trainPreviewGenerator
	switch m.decision.preview.kind {
	case workGenerator:
	case workHead:
		work = m.deliverPreviewHead
	default:
		return
	}
	m.runner.group.StartGoroutine(func() {
		if err := work(ctx); err != nil && ctx.Err() == nil {
			m.runner.logger.Debug("no preview", "mix", m.spec.GetNumber(), "error", err)
		}
	})
}

func (m *liveMix) deliverPreviewHead(ctx context.Context) error {
	headPhase, _ := m.plan.CountAveragedRounds()
	m.runner.mutex.Lock()
	job := m.getMembership().NewRoundJob(m.getStatus(), m.getStatus().GetVersion())
	m.runner.mutex.Unlock()
	defer m.runner.compute.RemoveJob(job)
	head, err := m.computePayload(ctx, workKey{kind: workHead, phase: headPhase}, job, true)
	if err == nil {
		m.runner.compute.SetSpeculative(job, true)
		_, err = m.uploadPayload(ctx, job, head, true)
	}
	if err != nil {
		return err
	}
	return m.runner.runLocked(ctx, func() error {
		m.hasSentHead = true
		return nil
	})
}

func (m *liveMix) trainPreviewGenerator(ctx context.Context) error {
	inputs, err := m.collectGeneratorInputs(ctx)
	if err != nil {
		return err
	}
	inputs.isPreview = true
	generator, _, err := m.runner.trainGenerator(ctx, scheduler.KindPreview, inputs, nil)
	if err == nil {
		m.setPreview(ctx, generator, 0)
	}
	return err
}

// setPreview keeps the previous preview if generator has no bytes.
func (m *liveMix) setPreview(ctx context.Context, generator *storepb.Generator, completedFraction float64) {
	_ = m.runner.runLocked(ctx, func() error {
		if completedFraction >= 0 && completedFraction <= 1 {
			m.generatorFraction = completedFraction
		}
		if len(generator.GetGenerator()) > 0 {
			m.preview = generator
		}
		m.runner.notifyWatchersLocked(m.spec)
		return nil
	})
}
