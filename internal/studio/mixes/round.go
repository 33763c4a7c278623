package mixes

import (
	"context"
	"math/rand/v2"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/clock"
	"github.com/sketchmix/sketchmix/internal/studio/compute"
	"github.com/sketchmix/sketchmix/internal/studio/scheduler"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const (
	// maxPayloadBytes keeps a delta with its TLS and HTTP/2 framing under the largest budget.
	maxPayloadBytes = apiv1.MaxBudgetBytes - 4000
	// skipEventTimeout is how long a granted skip holds without an event that confirms it. The grant and its revocation
	// can be merged into one event that looks like the original request for a delta.
	skipEventTimeout = time.Second
)

func (m *liveMix) getBudgetBytes() int {
	return min(int(m.spec.GetRequest().GetBudgetBytes()), maxPayloadBytes)
}

// deliverDelta computes the delta that key identifies, unless it is stored, and uploads it to every round that asks for it.
func (m *liveMix) deliverDelta(ctx context.Context, key workKey, job *scheduler.Job) error {
	defer m.runner.compute.RemoveJob(job)
	delta, err := m.runner.store.GetDelta(m.spec.GetNumber())
	if err != nil {
		return m.runner.group.CheckStoreError(err)
	}
	if delta == nil || delta.GetPhase() != key.phase || delta.GetBase() != key.base {
		m.requestSkip(ctx, job)
		if delta, err = m.computeDelta(ctx, key, job); err != nil {
			return err
		}
	}
	return m.uploadToRounds(ctx, job, delta)
}

// requestSkip asks, once per round, to be excused if the studio is overloaded. A skip that holds cancels ctx.
func (m *liveMix) requestSkip(ctx context.Context, job *scheduler.Job) {
	if !m.runner.compute.ShouldSkip(job) {
		return
	}
	m.runner.mutex.Lock()
	round := m.getStatus().GetRound()
	isRequested := ctx.Err() == nil && round != m.skipRound && m.getMember().GetRole() == apiv1.MemberRole_MEMBER_ROLE_EXPECTED
	if isRequested {
		m.skipRound = round
	}
	m.runner.mutex.Unlock()
	if !isRequested {
		return
	}
	waitForAnswer := func() {
		// The event that confirms the skip may cancel ctx before the reply arrives, so the call uses the mix's context.
		if m.runner.client.Skip(m.ctx, m.spec.GetNumber(), round) == nil {
			m.runner.compute.RecordGrantedSkip()
			_ = clock.Sleep(ctx, skipEventTimeout)
		}
	}
	if !job.CanSpeculate() {
		waitForAnswer()
		return
	}
	m.runner.compute.SetSpeculative(job, true)
	m.runner.group.StartGoroutine(func() {
		waitForAnswer()
		if ctx.Err() == nil {
			m.runner.compute.SetSpeculative(job, false)
		}
	})
}

// computeDelta trains one round and stores the delta.
func (m *liveMix) computeDelta(ctx context.Context, key workKey, job *scheduler.Job) (*storepb.Delta, error) {
	if err := m.waitForWeights(ctx); err != nil {
		return nil, err
	}
	delta := &storepb.Delta{Phase: key.phase, Base: key.base}
	var localState []byte
	_, err := m.runner.compute.Train(ctx, compute.Request{
		Job: job,
		BuildTask: func(isClean bool) (*apiv1.TrainingTask, error) {
			if m.runner.config.IsSynthetic {
				return &apiv1.TrainingTask{Round: &apiv1.RoundTask{Phase: key.phase}}, nil
			}
			task, err := m.buildRoundTask(ctx, key.phase, isClean)
			return &apiv1.TrainingTask{Round: task}, err
		},
		CheckResult: func(result *compute.Result) (err error) {
			if m.runner.config.IsSynthetic {
				delta.Payload = m.layout.GenerateSyntheticDelta(key.phase, rand.Uint64())
				return nil
			}
			localState = result.Output.GetRound().GetLocalState()
			delta.Payload, err = m.encodeDelta(result.Task.GetRound(), result.Output.GetRound())
			return err
		},
	})
	if err != nil {
		return nil, err
	}
	return delta, m.runner.runLocked(ctx, func() error {
		m.localState = localState
		return m.runner.store.PutDelta(m.spec.GetNumber(), delta)
	})
}

// buildRoundTask gives each attempt a new seed. A retry starts without the local state, which may be what diverged.
func (m *liveMix) buildRoundTask(ctx context.Context, phase uint32, isClean bool) (*apiv1.RoundTask, error) {
	task := &apiv1.RoundTask{Model: m.spec.GetRequest().GetModel(), MixSeed: m.spec.GetSeed(), Seed: rand.Uint64(), Phase: phase}
	return task, m.runner.runLocked(ctx, func() (err error) {
		task.Version, task.RowCount = m.chain.version, m.getMember().GetRowCount()
		task.Shared, task.Row = m.chain.weights.GetShared(), m.chain.weights.GetRow(m.memberIndex)
		if !isClean {
			task.LocalState = m.localState
		}
		return nil
	})
}

// encodeDelta is the only path from a trainer's output to an upload.
func (m *liveMix) encodeDelta(task *apiv1.RoundTask, result *apiv1.RoundResult) ([]byte, error) {
	base := task.GetShared()
	if m.layout.IsPerMember(task.GetPhase()) {
		base = task.GetRow()
	}
	return m.layout.EncodeDelta(task.GetPhase(), base, result.GetWeights(), m.getBudgetBytes())
}
