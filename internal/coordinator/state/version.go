package state

import (
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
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
	// deltas are the payloads to average; empty in the per-member phase.
	deltas [][]byte
	// If foldedVersions is not empty, compute applies them to checkpoint, which is nil for the initial weights.
	checkpoint     *apiv1.Checkpoint
	foldedVersions []*apiv1.Version
}

// scheduleVersion reads the inputs of the version that receipt describes. finishVersions stores the version.
func (t *transaction) scheduleVersion(x *mix, receipt *apiv1.Receipt) {
	if x.hasPendingVersion {
		t.finishVersions()
	}
	pending := &pendingVersion{mix: x, version: &apiv1.Version{Receipt: receipt}}
	isPerMember := x.layout.IsPerMember(receipt.Phase)
	for _, contribution := range receipt.Contributions {
		if isPerMember && !x.Status.Members[contribution.MemberIndex].IsActive() {
			continue
		}
		payload, err := t.batch.Get(x.getDeltaKey(int(contribution.MemberIndex)))
		t.recordError(err)
		if isPerMember {
			pending.version.Rows = append(pending.version.Rows, &apiv1.Row{MemberIndex: contribution.MemberIndex, Payload: payload})
		} else {
			pending.deltas = append(pending.deltas, payload)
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
// versions.
func (t *transaction) finishVersions() {
	pendingVersions := t.pendingVersions
	t.pendingVersions = nil
	if t.err != nil {
		return
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, pending := range pendingVersions {
		group.Go(pending.computeVersion)
	}
	if t.recordError(group.Wait()); t.err != nil {
		return
	}
	for _, pending := range pendingVersions {
		t.storeVersion(pending)
	}
}

// computeVersion writes only to p.
func (p *pendingVersion) computeVersion() error {
	x, receipt := p.mix, p.version.Receipt
	if len(p.deltas) > 0 {
		update, err := x.layout.AverageDeltas(receipt.Phase, p.deltas, int(x.Spec.Request.BudgetBytes))
		if err != nil {
			return fmt.Errorf("average round %d of mix %d: %w", receipt.Round, x.Spec.Number, err)
		}
		p.version.Update, receipt.UpdateDigest = update, model.Digest(update)
	}
	receipt.Hash = model.HashReceipt(x.Hash, receipt)
	if len(p.foldedVersions) == 0 {
		return nil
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
	t.writeReceipt(x, receipt)
	t.writeRecord(x.getVersionKey(receipt.Version), pending.version)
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
