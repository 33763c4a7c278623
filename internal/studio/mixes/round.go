package mixes

import (
	"context"
	"errors"
	"math/rand/v2"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
	"github.com/sketchmix/sketchmix/internal/studio/styles"
)

// deliverPayload computes the delta or the final head that key identifies, unless it is stored, and uploads it to every round
// that asks for it. It computes it again if pairs that shaped it have been deleted.
func (m *liveMix) deliverPayload(ctx context.Context, key workKey, job *scheduler.Job) error {
	defer m.runner.compute.RemoveJob(job)
	delta, err := m.runner.store.GetDelta(m.spec.GetNumber())
	if err != nil {
		return m.runner.group.CheckStoreError(err)
	}
	// Release 1dd2685 stored no sources, so its payloads may have been learned from deleted pairs.
	isStored := len(delta.GetPayload()) > 0 && len(delta.GetSources()) > 0 &&
		delta.GetPhase() == key.phase && delta.GetBase() == key.base
	for ; ; isStored = false {
		if !isStored {
			if err := m.waitForPartnerUpdate(ctx); err != nil {
				return err
			}
			m.requestSkip(ctx, job)
			if delta, err = m.computePayload(ctx, key, job, false); err != nil {
				return err
			}
		}
		if err = m.uploadToRounds(ctx, job, delta); !errors.Is(err, styles.ErrInvalidSources) {
			return err
		}
		m.runner.compute.RemoveJob(job)
	}
}

// requestSkip asks to skip rounds if the studio is overloaded. Until the reply, job uses only idle slots, so a round that needs the
// studio loses no round trip. A skip that holds cancels ctx.
func (m *liveMix) requestSkip(ctx context.Context, job *scheduler.Job) {
	if !m.runner.compute.ShouldSkip(job) {
		return
	}
	m.runner.mutex.Lock()
	defer m.runner.mutex.Unlock()
	round := m.getStatus().GetRound()
	if ctx.Err() != nil || round <= m.skipRound {
		return
	}
	skip := m.runner.compute.BuildSkip(job, round)
	m.skipRound = round + skip.GetRoundCount() - 1
	m.runner.compute.SetSpeculative(job, true)
	m.runner.group.StartGoroutine(func() {
		// The event that confirms the skip may cancel ctx before the reply arrives, so the call uses the mix's context.
		if m.runner.client.SkipRounds(m.ctx, skip) == nil {
			m.runner.compute.RecordGrantedSkip()
		}
		if ctx.Err() == nil {
			m.runner.compute.SetSpeculative(job, false)
		}
	})
}

// computePayload trains a round or a head, and stores the payload unless it is a preview.
func (m *liveMix) computePayload(ctx context.Context, key workKey, job *scheduler.Job, isPreview bool) (*storepb.Delta, error) {
	if err := m.waitForWeights(ctx); err != nil {
		return nil, err
	}
	var residual []float32
	var encoded model.Delta
	m.runner.mutex.Lock()
	request := compute.Request{Job: job, Style: m.getStyle(), StateSources: m.training.sources, HeadProgress: m.training.headProgress}
	// A preview runs beside the rounds, so it takes the local state together with its sources.
	localState := m.training.localState
	m.runner.mutex.Unlock()
	request.BuildTask = func(isClean bool) (task *apiv1.TrainingTask, err error) {
		if isClean && isPreview {
			return nil, errors.New("the local state is not usable")
		}
		err = m.runner.runLocked(ctx, func() error {
			if isClean {
				m.training, localState = trainingState{isDirty: true}, nil
			}
			if !isPreview {
				m.training.alignResidual(m.getMember().GetContributionCount())
			}
			task, residual = m.buildTaskLocked(key, localState, isPreview), m.training.residual
			if m.plan.IsPerMember(key.phase) && m.getMember().GetRowCount() == 0 {
				residual = nil // It is the trunk's.
			}
			if round := task.GetRound(); round != nil {
				m.codec.AddDelayedChange(key.phase, round.Shared, residual, m.getBudgetBytes())
			}
			return nil
		})
		return task, err
	}
	request.SaveHeadProgress = func(progress external.HeadProgress, state []byte, sources []*apiv1.PairSource) error {
		localState = state
		return m.saveHeadProgress(ctx, progress, state, sources)
	}
	request.CheckResult = func(result *compute.Result) (err error) {
		encoded, err = m.encodePayload(result, residual)
		return err
	}
	result, err := m.runner.compute.Train(ctx, request)
	if err != nil {
		return nil, err
	}
	delta := &storepb.Delta{
		Phase:    key.phase,
		Base:     key.base,
		Payload:  encoded.Payload,
		Sources:  result.Sources,
		Revision: result.Revisions[m.getStyle()],
	}
	digest := model.Digest(encoded.Payload)
	return delta, m.runner.runLocked(ctx, func() error {
		m.computeTime += result.CPUTime
		switch {
		case isPreview:
			return nil
		case key.kind == workHead:
			m.training.setLocalState(result.Output.GetHead().GetLocalState(), result.Sources)
		default:
			m.training.setLocalState(result.Output.GetRound().GetLocalState(), result.Sources)
			m.training.pendingDigest, m.training.pendingResidual = digest, encoded.Residual
		}
		// The sync before the upload then covers the state, so a crash cannot lose that of a committed round.
		if result.IsExternal || result.CPUTime >= stateWriteInterval {
			if err := m.writeTrainingStateLocked(); err != nil {
				return err
			}
		}
		return m.runner.store.PutDelta(m.spec.GetNumber(), delta)
	})
}

// buildTaskLocked gives each attempt a new seed.
func (m *liveMix) buildTaskLocked(key workKey, localState []byte, isPreview bool) *apiv1.TrainingTask {
	_, roundCount := m.plan.CountAveragedRounds()
	headSeed := m.runner.config.Keyring.DeriveHeadSeed(m.spec)
	cohort := listMembers(listGeneratorStyles(&storepb.MixRecord{Mix: m.record.GetMix()}))
	if key.kind == workHead {
		return &apiv1.TrainingTask{Head: &apiv1.HeadTask{
			Model: m.getModelName(), MixSeed: m.spec.GetSeed(), Seed: rand.Uint64(), HeadSeed: headSeed, IsPreview: isPreview,
			Version: m.weights.GetVersion(), Shared: m.weights.GetShared(), LocalState: localState,
			RoundCount: roundCount, Cohort: cohort, IsRequester: m.memberIndex == 0,
		}}
	}
	return &apiv1.TrainingTask{Round: &apiv1.RoundTask{
		Model: m.getModelName(), MixSeed: m.spec.GetSeed(), Seed: rand.Uint64(), HeadSeed: headSeed, Phase: key.phase,
		Version: m.weights.GetVersion(), Shared: m.weights.GetShared(), LocalState: localState,
		RowCount: m.getMember().GetRowCount(), Row: m.weights.GetRow(m.memberIndex),
		RoundCount: roundCount, Cohort: cohort, IsRequester: m.memberIndex == 0,
	}}
}

// encodePayload is the only path from a trainer's output to an upload.
// It takes the manifest's tensors and a head's status bit, and nothing else.
func (m *liveMix) encodePayload(result *compute.Result, residual []float32) (encoded model.Delta, err error) {
	budgetBytes := m.getBudgetBytes()
	if task := result.Task.GetRound(); task != nil {
		base := task.GetShared()
		if m.plan.IsPerMember(task.GetPhase()) {
			base = task.GetRow()
		}
		return m.codec.EncodeDeltaWithFeedback(
			task.GetPhase(),
			base,
			result.Output.GetRound().GetWeights(),
			residual,
			budgetBytes,
		)
	}
	// A requester whose generator does not use its own head uploads an empty one.
	var plaintext []byte
	if trained := result.Output.GetHead(); len(trained.GetWeights()) > 0 || m.memberIndex != 0 {
		head := model.Head{Weights: trained.GetWeights(), IsTeacherPoor: trained.GetIsTeacherPoor()}
		if plaintext, err = m.codec.EncodeHead(head, budgetBytes-sealing.OverheadBytes); err != nil {
			return encoded, err
		}
	}
	headKey := m.runner.config.Keyring.GetPublicKey()
	if !m.runner.config.Keyring.CanOpenHeads(m.spec) {
		headKey = m.runner.getPolicy().SelectHeadKey(m.spec)
		if err := m.runner.PinKey(m.spec.GetRequester(), headKey); err != nil {
			return encoded, err
		}
	}
	encoded.Payload, err = m.runner.config.Keyring.SealHead(
		m.spec,
		headKey,
		m.memberIndex,
		plaintext,
		!result.Task.GetHead().GetIsPreview(),
	)
	return encoded, err
}
