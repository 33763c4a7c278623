package mixes

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/studio/external"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// stateWriteInterval is the time between two writes of a built-in model's state during shorter rounds, whose steps a crash may
// lose. A local state is ten or more times as large as a delta, so writing it in each of them would delay the fsync on which
// the upload waits. Every other round writes its state with its payload.
const stateWriteInterval = 2 * time.Second

// trainingState is the studio's private state in a live mix. storepb.TrainingState documents the first fields. Their slices are
// replaced and never changed.
type trainingState struct {
	localState        []byte
	residual          []float32
	contributionCount uint32
	sources           []*apiv1.PairSource
	headProgress      external.HeadProgress
	// pendingResidual replaces residual when a receipt names the delta with pendingDigest.
	pendingDigest   []byte
	pendingResidual []float32
	// isDirty is set while the store has an older state.
	isDirty bool
}

// applyReceipt is the only update of the error feedback: a delta that no round commits must leave no trace in later ones.
func (s *trainingState) applyReceipt(receipt *apiv1.Receipt, memberIndex int) {
	for _, contribution := range receipt.GetContributions() {
		if int(contribution.GetMemberIndex()) == memberIndex && bytes.Equal(contribution.GetDigest(), s.pendingDigest) {
			s.residual, s.pendingResidual, s.pendingDigest, s.isDirty = s.pendingResidual, nil, nil, true
			s.contributionCount++
		}
	}
}

// alignResidual drops a residual that a committed delta has already carried, as after a crash.
func (s *trainingState) alignResidual(contributionCount uint32) {
	if s.contributionCount != contributionCount {
		s.residual, s.contributionCount = nil, contributionCount
	}
}

func (s *trainingState) setLocalState(localState []byte, sources []*apiv1.PairSource) {
	s.localState, s.sources, s.headProgress, s.isDirty = localState, sources, external.HeadProgress{}, true
}

func (m *liveMix) loadTrainingState() error {
	stored, err := m.runner.store.GetTrainingState(m.spec.GetNumber())
	m.training = trainingState{
		localState: stored.GetLocalState(), residual: stored.GetResidual(),
		contributionCount: stored.GetContributionCount(), sources: stored.GetSources(),
		headProgress: external.HeadProgress{Version: stored.GetHeadVersion(), RoundCount: stored.GetHeadRoundCount(), Row: stored.GetHeadRow()},
	}
	return err
}

// writeTrainingStateLocked does not sync the store.
func (m *liveMix) writeTrainingStateLocked() error {
	state := &m.training
	state.isDirty = false
	return m.runner.store.PutTrainingState(m.spec.GetNumber(), &storepb.TrainingState{
		LocalState: state.localState, Residual: state.residual,
		ContributionCount: state.contributionCount, Sources: state.sources,
		HeadVersion: state.headProgress.Version, HeadRoundCount: state.headProgress.RoundCount, HeadRow: state.headProgress.Row,
	})
}

// saveHeadProgress syncs the store, because no upload follows the round.
func (m *liveMix) saveHeadProgress(ctx context.Context, progress external.HeadProgress, localState []byte, sources []*apiv1.PairSource) error {
	err := m.runner.runLocked(ctx, func() error {
		m.training.setLocalState(localState, sources)
		m.training.headProgress = progress
		return m.writeTrainingStateLocked()
	})
	if err != nil {
		return err
	}
	return m.runner.group.CheckStoreError(m.runner.store.Sync())
}

// runStateLoop writes the changed training states, and once more when the agent stops.
func (r *Runner) runStateLoop(ctx context.Context) error {
	for {
		isStopping := clock.Sleep(ctx, stateWriteInterval) != nil
		if err := r.writeTrainingStates(); err != nil || isStopping {
			return r.group.CheckStoreError(err)
		}
	}
}

func (r *Runner) writeTrainingStates() (err error) {
	r.mutex.Lock()
	live := slices.Collect(maps.Values(r.liveMixes))
	r.mutex.Unlock()
	var writeCount uint64
	for _, mix := range live {
		r.mutex.Lock()
		if mix.training.isDirty && r.liveMixes[mix.spec.GetNumber()] == mix {
			err = errors.Join(err, mix.writeTrainingStateLocked())
			writeCount = r.store.GetWriteCount()
		}
		r.mutex.Unlock()
	}
	return errors.Join(err, r.store.SyncThrough(writeCount))
}
