package state

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	// maxTailLength is the most updates that a mix stores after its checkpoint.
	maxTailLength = 32
	// minTailLength is the number of updates that stay when the older ones are folded into the checkpoint.
	minTailLength = 8
)

// pendingVersion is a committed round whose arithmetic is deferred, so that the mixes of a batch compute in parallel.
type pendingVersion struct {
	mix     *mix
	version *apiv1.Version
	// memberIndices name the deltas that the version includes. They stay in the store until storeVersion.
	memberIndices                  []int
	encodedReceipt, encodedVersion []byte
	// If foldedVersions is not empty, compute applies them to checkpoint, which is nil for the initial weights.
	checkpoint     *apiv1.Checkpoint
	foldedVersions []*apiv1.Version
}

// scheduleVersion queues the version that receipt describes for finishVersions.
func (t *transaction) scheduleVersion(x *mix, receipt *apiv1.Receipt) {
	if x.hasPendingVersion {
		t.finishVersions()
	}
	pending := &pendingVersion{mix: x, version: &apiv1.Version{Receipt: receipt}}
	isPerMember := x.layout.IsPerMember(receipt.Phase)
	for _, contribution := range receipt.Contributions {
		if !isPerMember || x.Status.Members[contribution.MemberIndex].IsActive() {
			pending.memberIndices = append(pending.memberIndices, int(contribution.MemberIndex))
		}
	}
	if receipt.Version-x.CheckpointVersion > maxTailLength {
		t.recordError(t.readFoldedVersions(pending))
	}
	x.hasPendingVersion = true
	t.pendingVersions = append(t.pendingVersions, pending)
}

func (t *transaction) readFoldedVersions(pending *pendingVersion) error {
	number := pending.mix.Spec.Number
	tail, err := readRecords[apiv1.Version](t.batch, newKey(versionPrefix, number))
	if err != nil {
		return err
	}
	pending.foldedVersions = tail[:len(tail)-minTailLength]
	pending.checkpoint, err = readRecord[apiv1.Checkpoint](t.batch, newKey(checkpointPrefix, number))
	return err
}

// finishVersions computes and stores every pending version. It must run before anything reads a mix's hash, receipts or
// versions, or writes one of its deltas.
func (t *transaction) finishVersions() { t.finishVersionsDuring(func() {}) }

// finishVersionsDuring calls work while other cores compute. work must not write to the batch or to a mix with a pending version.
func (t *transaction) finishVersionsDuring(work func()) {
	versions := t.pendingVersions
	t.pendingVersions = nil
	if t.err != nil {
		return
	}
	errs := make([]error, len(versions))
	var takenCount atomic.Int64
	runWorker := func() {
		for index := takenCount.Add(1) - 1; index < int64(len(versions)); index = takenCount.Add(1) - 1 {
			errs[index] = versions[index].computeVersion(t.batch)
		}
	}
	var workers sync.WaitGroup
	for range min(len(versions), runtime.GOMAXPROCS(0)) - 1 {
		workers.Go(runWorker)
	}
	work()
	runWorker()
	workers.Wait()
	if t.recordError(errors.Join(errs...)); t.err != nil {
		return
	}
	for _, pending := range versions {
		t.storeVersion(pending)
	}
}

// computeVersion writes only to p.
func (p *pendingVersion) computeVersion(store kv.Reader) (err error) {
	x, receipt := p.mix, p.version.Receipt
	var deltas [][]byte
	for _, index := range p.memberIndices {
		payload, err := store.Get(x.getDeltaKey(index))
		if err != nil {
			return err
		}
		if x.layout.IsPerMember(receipt.Phase) {
			p.version.Rows = append(p.version.Rows, &apiv1.Row{MemberIndex: uint32(index), Payload: payload})
		} else {
			deltas = append(deltas, payload)
		}
	}
	if len(deltas) > 0 {
		update, err := x.layout.AverageDeltas(receipt.Phase, deltas, int(x.Spec.Request.BudgetBytes))
		if err != nil {
			return fmt.Errorf("average round %d of mix %d: %w", receipt.Round, x.Spec.Number, err)
		}
		p.version.Update, receipt.UpdateDigest = update, model.Digest(update)
	}
	receipt.Hash = model.HashReceipt(x.Hash, receipt)
	if p.encodedReceipt, err = receipt.MarshalVT(); err != nil {
		return err
	}
	if p.encodedVersion, err = p.version.MarshalVT(); err != nil || len(p.foldedVersions) == 0 {
		return err
	}
	return p.foldVersions()
}

func (p *pendingVersion) foldVersions() error {
	weights := p.mix.layout.NewWeights(p.mix.Spec)
	if p.checkpoint != nil {
		if err := weights.LoadCheckpoint(p.checkpoint); err != nil {
			return fmt.Errorf("load the checkpoint of mix %d: %w", p.mix.Spec.Number, err)
		}
	}
	for _, version := range p.foldedVersions {
		if err := weights.ApplyVersion(version); err != nil {
			return fmt.Errorf("fold version %d of mix %d into its checkpoint: %w", version.Receipt.Version, p.mix.Spec.Number, err)
		}
	}
	p.checkpoint = weights.EncodeCheckpoint()
	return nil
}

func (t *transaction) storeVersion(pending *pendingVersion) {
	x, receipt := pending.mix, pending.version.Receipt
	x.Hash, x.hasPendingVersion = receipt.Hash, false
	t.deleteDeltas(x, receipt)
	t.batch.Set(x.getReceiptKey(receipt.Round), pending.encodedReceipt)
	t.batch.Set(x.getVersionKey(receipt.Version), pending.encodedVersion)
	for _, folded := range pending.foldedVersions {
		t.batch.Delete(x.getVersionKey(folded.Receipt.Version))
	}
	if len(pending.foldedVersions) > 0 {
		x.CheckpointVersion = pending.checkpoint.Receipt.Version
		t.writeRecord(newKey(checkpointPrefix, x.Spec.Number), pending.checkpoint)
	}
}

func (x *mix) getVersionKey(version uint32) key {
	return newKey(versionPrefix, x.Spec.Number, uint64(version))
}
