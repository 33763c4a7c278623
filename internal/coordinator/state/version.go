package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/parallel"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/model"
)

const (
	// MaxTailLength is the most updates that a mix stores after its checkpoint, if it has checkpoints.
	MaxTailLength = 32
	// minTailLength is the number of updates that stay when the older ones are folded into the checkpoint.
	minTailLength = 8
	// maxFoldedWeightCount weights take about 0.3 s to fold. Their checkpoint is as large as the 24 full-budget updates that
	// it replaces.
	maxFoldedWeightCount = 1 << 22
)

// pendingVersion is a committed round whose arithmetic is deferred, so that the mixes of a batch compute in parallel.
type pendingVersion struct {
	mix     *mixEntry
	version *apiv1.Version
	// memberIndices name the deltas that the version includes. They stay in the store until storeVersion.
	memberIndices                  []int
	encodedReceipt, encodedVersion []byte
	receiptDigest                  uint64
	// update is nil in a per-member phase.
	update *pendingUpdate
	// needsMergedUpdate and needsCheckpoint each replay the versions since the checkpoint.
	needsMergedUpdate, needsCheckpoint bool
	// heads are the final heads of a sealed mix, which are stored outside the version.
	heads []*apiv1.Row
	// checkpoint is the new checkpoint, or nil if the version folds nothing.
	checkpoint         *apiv1.Checkpoint
	firstFoldedVersion uint32
}

// scheduleVersion queues the version that receipt describes for finishVersions.
func (t *transaction) scheduleVersion(mix *mixEntry, receipt *apiv1.Receipt) {
	if mix.pendingVersion != nil {
		t.finishVersions()
	}
	pending := &pendingVersion{mix: mix, version: &apiv1.Version{Receipt: receipt}}
	// From feature level 3, a large model keeps all its updates, because replaying them would stall every node at once.
	if weightCount := mix.layout.CountCheckpointWeights(len(mix.studios)); !t.HasLevel3() || weightCount <= maxFoldedWeightCount {
		pending.needsMergedUpdate = mix.needsMergedUpdate()
		pending.needsCheckpoint = receipt.Version-mix.CheckpointVersion > MaxTailLength
		if pending.needsMergedUpdate || pending.needsCheckpoint {
			t.committedWeightCount += weightCount * int(min(receipt.Version-mix.CheckpointVersion, MaxTailLength)) / 2
		}
	}
	pending.memberIndices = make([]int, 0, len(receipt.Contributions))
	isPerMember := mix.layout.IsPerMember(receipt.Phase)
	for _, contribution := range receipt.Contributions {
		if !isPerMember || mix.Status.Members[contribution.MemberIndex].IsActive() {
			pending.memberIndices = append(pending.memberIndices, int(contribution.MemberIndex))
		}
	}
	var norms []uint64
	if mix.Spec.FeatureLevel >= 2 && !isPerMember {
		norms = make([]uint64, 0, len(pending.memberIndices))
		for _, index := range pending.memberIndices {
			norms = append(norms, mix.Slots[index].Norm)
		}
		receipt.NormLimit, mix.RecentNorms = model.ComputeNormLimit(mix.RecentNorms, norms)
		for i, index := range pending.memberIndices {
			if receipt.NormLimit > 0 && norms[i] > receipt.NormLimit {
				mix.Status.Members[index].ClippedCount++
			}
		}
		if mix.layout.IsLastOfPhase(receipt.Version - 1) {
			mix.RecentNorms = nil
		}
	}
	if !isPerMember {
		pending.update = t.startUpdate(mix, receipt, norms)
	}
	mix.pendingVersion = pending
	t.pendingVersions = append(t.pendingVersions, pending)
}

// finishVersions computes and stores every pending version. It must run before anything reads a mix's hash, receipts or
// versions, or writes one of its deltas.
func (t *transaction) finishVersions() {
	t.recordError(parallel.RunIndexes(len(t.pendingVersions), len(t.pendingVersions), func(index int) error {
		return t.pendingVersions[index].computeVersion(t.batch)
	}))
	t.storeVersions()
}

// storeVersions writes the pending versions, which have been computed.
func (t *transaction) storeVersions() {
	for _, pending := range t.pendingVersions {
		if t.err == nil {
			t.storeVersion(pending)
		}
	}
	t.pendingVersions = nil
}

// computeVersion writes only to p and to its mix.
func (p *pendingVersion) computeVersion(store kv.Reader) (err error) {
	mix, receipt := p.mix, p.version.Receipt
	if p.update == nil {
		for _, index := range p.memberIndices {
			payload, err := store.Get(mix.getDeltaKey(index))
			if err != nil {
				return err
			}
			p.version.Rows = append(p.version.Rows, &apiv1.Row{MemberIndex: uint32(index), Payload: bytes.Clone(payload)})
		}
	} else {
		if err := p.update.waitForResult(); err != nil {
			return fmt.Errorf("average round %d of mix %d: %w", receipt.Round, mix.Spec.Number, err)
		}
		if p.update.failure != nil {
			p.recordFailure()
		}
		p.version.Update, receipt.UpdateDigest = p.update.payload, p.update.digest
	}
	if p.needsMergedUpdate {
		if err := p.absorbPayloadError(p.computeMergedUpdate(store)); err != nil {
			return err
		}
	}
	if mix.Spec.IsSealed() {
		p.heads, p.version.Rows = p.version.Rows, nil
	}
	receipt.Hash = model.HashReceipt(mix.Hash, receipt)
	mix.Hash = receipt.Hash
	if p.encodedReceipt, err = receipt.MarshalVT(); err != nil {
		return err
	}
	p.receiptDigest = computeShortDigest(p.encodedReceipt)
	if p.encodedVersion, err = p.version.MarshalVT(); err != nil || !p.needsCheckpoint {
		return err
	}
	return p.absorbPayloadError(p.foldVersions(store))
}

// recordFailure marks the mix for failUncomputableMixes. Ending it now would make the outcome depend on the batch.
// The text omits the error, which may be that of any segment.
func (p *pendingVersion) recordFailure() {
	p.mix.Failure = cmp.Or(p.mix.Failure, fmt.Sprintf("version %d could not be computed", p.version.Receipt.Version))
}

// absorbPayloadError records a payload that the codec refuses as the mix's failure, and returns any other error.
func (p *pendingVersion) absorbPayloadError(err error) error {
	if apiv1.FindRefusal(err) == nil {
		return err
	}
	p.recordFailure()
	return nil
}

// failUncomputableMixes ends the mixes whose arithmetic has failed, as it has on every node.
func (t *transaction) failUncomputableMixes() {
	t.finishVersions()
	var failed []*mixEntry
	for _, live := range t.liveMixes {
		if live.Failure != "" && !live.Status.State.IsFinal() {
			failed = append(failed, live)
		}
	}
	slices.SortFunc(failed, compareMixes)
	for _, mix := range failed {
		t.endMix(mix, apiv1.MixState_MIX_STATE_FAILED, mix.Failure+"; request the mix again")
	}
}

// readWeights reads each version by its key. A scan would visit every version in the store's write buffer.
func (mix *mixEntry) readWeights(store kv.Reader, lastVersion uint32) (*model.Weights, error) {
	weights, number := mix.layout.NewWeights(mix.Spec), mix.Spec.Number
	checkpoint, err := readRecord[apiv1.Checkpoint](store, newKey(checkpointPrefix, number))
	if checkpoint != nil {
		err = weights.LoadCheckpoint(checkpoint)
	}
	if err != nil {
		return nil, fmt.Errorf("load the checkpoint of mix %d: %w", number, err)
	}
	for next := mix.CheckpointVersion + 1; next <= lastVersion; next++ {
		version, err := mix.readVersion(store, next)
		if err == nil {
			err = weights.ApplyVersion(version)
		}
		if err != nil {
			return nil, fmt.Errorf("apply version %d of mix %d: %w", next, number, err)
		}
	}
	return weights, nil
}

func (p *pendingVersion) foldVersions(store kv.Reader) error {
	weights, err := p.mix.readWeights(store, p.version.Receipt.Version-minTailLength-1)
	if err != nil {
		return err
	}
	checkpoint := weights.EncodeCheckpoint()
	if checkpoint.SizeVT() > kv.MaxValueBytes {
		return nil // The mix keeps its versions instead. This is possible only below feature level 3.
	}
	p.checkpoint = checkpoint
	p.firstFoldedVersion, p.mix.CheckpointVersion = p.mix.CheckpointVersion+1, weights.GetVersion()
	return nil
}

// readVersion returns a stored version, which aliases the store's memory, or nil.
func (mix *mixEntry) readVersion(store kv.Reader, version uint32) (*apiv1.Version, error) {
	value, err := store.Get(mix.getVersionKey(version))
	if value == nil || err != nil {
		return nil, err
	}
	stored := new(apiv1.Version)
	if err := stored.UnmarshalVTUnsafe(value); err != nil {
		return nil, fmt.Errorf("decode version %d of mix %d: %w", version, mix.Spec.Number, err)
	}
	return stored, nil
}

func (t *transaction) storeVersion(pending *pendingVersion) {
	mix, receipt := pending.mix, pending.version.Receipt
	mix.pendingVersion = nil
	t.deleteDeltas(mix, receipt)
	t.batch.Set(mix.getReceiptKey(receipt.Round), pending.encodedReceipt)
	t.batch.Set(mix.getVersionKey(receipt.Version), pending.encodedVersion)
	t.addDigestToStateHash(pending.receiptDigest)
	if pending.update != nil {
		t.storeResidual(mix, pending.update)
	}
	for _, head := range pending.heads {
		t.batch.Set(mix.getHeadKey(int(head.MemberIndex)), head.Payload)
	}
	if pending.checkpoint != nil {
		t.deleteVersions(mix, pending.firstFoldedVersion, mix.CheckpointVersion)
		t.writeRecord(newKey(checkpointPrefix, mix.Spec.Number), pending.checkpoint)
	}
}

func (t *transaction) deleteVersions(mix *mixEntry, firstVersion, lastVersion uint32) {
	for version := firstVersion; version <= lastVersion; version++ {
		t.batch.Delete(mix.getVersionKey(version))
	}
}

func (mix *mixEntry) getVersionKey(version uint32) key {
	return newKey(versionPrefix, mix.Spec.Number, uint64(version))
}
