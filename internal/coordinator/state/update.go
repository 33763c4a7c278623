package state

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/model"
)

// weightsPerWorker take about 400 µs to average, many times the cost of waking another core.
const weightsPerWorker = 48_000

// maxCommandWeightCount weights take about 0.2 s to average on one core.
const maxCommandWeightCount = model.MaxWeightCount

// vectorCapacity bounds the weights, of 4 bytes each, in the vectors of the updates that the process computes at once.
var vectorCapacity = semaphore.NewWeighted(2 * model.MaxWeightCount)

// admitCommit reports whether the current command may commit the mix's round. From feature level 3, one that lets many
// rounds close, such as a tick, leaves those beyond maxCommandWeightCount to the following ticks.
func (t *transaction) admitCommit(mix *mixEntry) bool {
	if t.HasLevel3() && t.committedWeightCount >= maxCommandWeightCount {
		t.hasPostponedCommit = true
		return false
	}
	if !mix.layout.IsPerMember(mix.Status.Phase) {
		t.committedWeightCount += mix.layout.CountSharedWeights()
	}
	return true
}

// pendingUpdate is the arithmetic of an averaged round. It shares no mutable state with the transaction, so other cores compute
// it while the next commands are applied.
type pendingUpdate struct {
	layout       *model.Layout
	featureLevel uint32
	// round lacks the results of readDeltas and readResidual, which is nil if there is no residual.
	round        model.Round
	readDeltas   []kv.DeferredRead
	readResidual kv.DeferredRead

	once                      sync.Once // guards the results below
	payload, digest, residual []byte
	// err is an error of the store, and failure one that depends only on the inputs.
	err, failure error
}

// inputBuffers is the memory for the inputs of one update.
type inputBuffers struct {
	deltas   [apiv1.MaxCohortSize][]byte
	residual []byte
}

var inputBufferPool = sync.Pool{New: func() any { return new(inputBuffers) }}

// startUpdate begins the update of the open round, in which every contribution counts.
func (t *transaction) startUpdate(mix *mixEntry, receipt *apiv1.Receipt, norms []uint64) *pendingUpdate {
	update := &pendingUpdate{
		layout: mix.layout, featureLevel: mix.Spec.FeatureLevel, readDeltas: make([]kv.DeferredRead, len(receipt.Contributions)),
		round: model.Round{
			BaseVersion: receipt.Version - 1, BudgetBytes: int(mix.Spec.Request.BudgetBytes), Norms: norms, NormLimit: receipt.NormLimit,
		},
	}
	for i, contribution := range receipt.Contributions {
		deltaKey := mix.getDeltaKey(int(contribution.MemberIndex))
		if mix.Spec.UsesDeposits() {
			deltaKey = mix.studios[contribution.MemberIndex].getDepositKey(contribution.Digest, depositDeltaPart)
		}
		update.readDeltas[i] = t.batch.GetDeferred(deltaKey)
	}
	if update.featureLevel >= 2 && receipt.Version > 1 {
		update.readResidual = t.batch.GetDeferred(mix.getResidualKey())
	}
	t.queuedUpdates = append(t.queuedUpdates, update)
	if t.queuedWeightCount += mix.layout.CountWeights(receipt.Phase); t.queuedWeightCount >= weightsPerWorker {
		t.startQueuedUpdates()
	}
	return update
}

func (t *transaction) startQueuedUpdates() {
	go func(updates []*pendingUpdate) {
		for _, update := range updates {
			_ = update.waitForResult() // computeVersion reports the error.
		}
	}(t.queuedUpdates)
	t.queuedUpdates, t.queuedWeightCount = nil, 0
}

// waitForResult computes the update, unless another goroutine has begun to.
func (u *pendingUpdate) waitForResult() error {
	u.once.Do(func() {
		u.err = u.computeUpdate()
		u.digest = model.Digest(u.payload)
	})
	return u.err
}

func (u *pendingUpdate) computeUpdate() (err error) {
	weightCount := int64(u.layout.CountSharedWeights())
	if err := vectorCapacity.Acquire(context.Background(), weightCount); err != nil {
		return err
	}
	defer vectorCapacity.Release(weightCount)
	buffers, round := inputBufferPool.Get().(*inputBuffers), u.round
	defer inputBufferPool.Put(buffers)
	round.Payloads = make([][]byte, len(u.readDeltas))
	for i, readDelta := range u.readDeltas {
		if round.Payloads[i], err = readDelta(&buffers.deltas[i]); err != nil {
			return err
		}
	}
	if u.featureLevel < 2 {
		u.payload, u.failure = u.layout.AverageDeltas(u.layout.FindPhase(round.BaseVersion), round.Payloads, round.BudgetBytes)
		return nil
	}
	if u.readResidual != nil {
		if round.Residual, err = u.readResidual(&buffers.residual); err != nil {
			return err
		}
	}
	u.payload, u.residual, u.failure = u.layout.ComputeUpdate(round)
	return nil
}

func (t *transaction) storeResidual(mix *mixEntry, update *pendingUpdate) {
	switch {
	// An update is about as large as each of at least two deltas. The residual of sparse deltas is many times larger.
	case len(update.residual) > apiv1.MinCohortSize*len(update.payload):
		t.batch.Set(mix.getResidualKey(), update.residual)
	case update.residual != nil:
		t.batch.SetShortLived(mix.getResidualKey(), update.residual)
	case update.featureLevel >= 2:
		t.batch.Delete(mix.getResidualKey())
	}
}

func (mix *mixEntry) getResidualKey() key { return newKey(residualPrefix, mix.Spec.Number) }
