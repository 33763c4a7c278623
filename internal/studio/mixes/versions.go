package mixes

import (
	"context"
	"errors"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/client"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
)

// checkpointInterval bounds the stored versions of a live mix. A checkpoint is as large as about 8 of them.
const checkpointInterval = 32

// openModel gives the mix its plan and its stored weights, or sets modelProblem.
func (m *liveMix) openModel() {
	layout, err := m.runner.findLayout(m.spec)
	if err != nil {
		if m.modelProblem = reasonModelNotEnabled; errors.Is(err, compute.ErrModelDiffers) {
			m.modelProblem = reasonModelDiffers
		} else if errors.Is(err, compute.ErrExternalModelDiffers) {
			m.modelProblem = reasonModelReplaced
		}
		return
	}
	m.plan, m.modelProblem = layout.ResolvePlan(m.spec), ""
	m.codec = m.runner.config.NewCodec(m.plan)
	m.weights = m.codec.NewWeights(m.spec)
	err = m.runner.store.VisitVersions(m.spec.GetNumber(), func(update *apiv1.GetVersionsResponse) error {
		return advanceWeights(m.weights, update)
	})
	if err != nil {
		m.runner.logger.Warn("stored versions are unusable and will be downloaded again", "mix", m.spec.GetNumber(), "error", err)
	}
}

func (r *Runner) findLayout(spec *apiv1.MixSpec) (*model.Layout, error) {
	if IsLocal(spec) {
		return r.compute.FindLayout(spec.GetRequest().GetModel())
	}
	return r.compute.FindMixLayout(spec)
}

func (m *liveMix) getKnownMix() client.KnownMix {
	if m.weights == nil {
		return client.KnownMix{Mix: m.spec.GetNumber(), Hash: m.spec.GetGenesisHash()}
	}
	return client.KnownMix{Mix: m.spec.GetNumber(), Version: m.weights.GetVersion(), Hash: m.weights.GetHash()}
}

func (m *liveMix) applyEvent(event client.Event) error {
	if event.IsVersionLost {
		m.abandonLostVersion()
		return nil
	}
	var err error
	if m.weights != nil && event.Checkpoint.GetReceipt().GetVersion() > m.weights.GetVersion() {
		err = m.applyUpdate(&apiv1.GetVersionsResponse{Checkpoint: event.Checkpoint})
	}
	for _, version := range event.Versions {
		if m.weights != nil && version.GetReceipt().GetVersion() == m.weights.GetVersion()+1 {
			err = errors.Join(err, m.applyUpdate(&apiv1.GetVersionsResponse{Version: version}))
		}
	}
	if held := m.getStatus(); event.Status.GetVersion() >= held.GetVersion() && event.Status.GetRound() >= held.GetRound() {
		if !m.isCurrent {
			m.isCurrent, m.resumeVersion = true, event.Status.GetVersion()
		}
		err = errors.Join(err, m.saveStatus(event.Status))
	}
	m.deliverVersionLocked()
	m.reconcileWorkLocked()
	return err
}

// applyUpdate returns only errors of the store. An update that does not verify pauses the mix.
func (m *liveMix) applyUpdate(update *apiv1.GetVersionsResponse) error {
	if err := advanceWeights(m.weights, update); err != nil {
		m.runner.logger.Error("a version does not verify", "mix", m.spec.GetNumber(), "error", err)
		m.modelProblem = reasonInvalidVersion
		return nil
	}
	m.training.applyReceipt(update.GetVersion().GetReceipt(), m.memberIndex)
	if m.weights.GetVersion()%checkpointInterval == 0 {
		update = &apiv1.GetVersionsResponse{Checkpoint: m.weights.EncodeCheckpoint()}
	}
	return m.runner.store.PutVersion(m.spec.GetNumber(), m.weights.GetVersion(), update)
}

// waitForWeights returns once the version in the current status, or a newer one, has been delivered.
func (m *liveMix) waitForWeights(ctx context.Context) error {
	m.runner.mutex.Lock()
	version := m.getStatus().GetVersion()
	m.runner.mutex.Unlock()
	return m.waitUntil(ctx, func() bool { return m.deliveredVersion >= version })
}
