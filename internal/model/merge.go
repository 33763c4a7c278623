package model

// A merged update takes a member from any earlier version to the last averaged one. The exact sum of the updates would be as
// large as all of them, because each has its own steps. So a version with a merged update has rounded weights, for every
// member alike. See journal/link-bytes.md.

import (
	"bytes"
	"fmt"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// maxMergedStepPermille bounds the rounding error at 7% of the RMS of a tensor's whole change, however coarse the updates are.
const maxMergedStepPermille = 250

// ComputeMergedUpdate returns the change from the initial weights to those after update, which is that of the last averaged
// round, rounded at the steps of update. It returns nil if a change exceeds maxUpdateNorm.
func (w *Weights) ComputeMergedUpdate(update []byte) ([]byte, error) {
	all, phase := &w.layout.shared, &w.layout.phases[w.layout.FindPhase(w.GetVersion())]
	next := Weights{layout: w.layout, shared: slices.Clone(w.shared), velocity: slices.Clone(w.velocity)}
	if err := next.applyUpdate(phase, &apiv1.Version{Update: update}); err != nil {
		return nil, err
	}
	changes := next.shared
	for i, initial := range w.layout.initialShared {
		change := int64(changes[i]) - int64(initial)
		if max(change, -change) > maxUpdateNorm {
			return nil, nil
		}
		changes[i] = int32(change)
	}
	header, _ := phase.readHeader(update, updatePayload)
	stepCodes := slices.Repeat([]int{1}, len(all.tensors))
	for i, tensor := range phase.tensors {
		maxCode := findRelativeStepCode(sumSquares(tensor.sliceValues(changes)), tensor.size, maxMergedStepPermille)
		stepCodes[slices.Index(all.tensors, tensor)] = max(1, min(header.stepCodes[i], maxCode))
	}
	return all.encodePayload(changes, roundToNearest, stepCodes), nil
}

// applyAndRound is applyUpdate for a version whose receipt has a merged_update_digest.
func (w *Weights) applyAndRound(_ *tensorSet, version *apiv1.Version) error {
	merged, err := w.ComputeMergedUpdate(version.GetUpdate())
	if err != nil {
		return err
	}
	return w.loadMergedUpdate(merged, version.GetReceipt())
}

func (w *Weights) loadMergedUpdate(merged []byte, receipt *apiv1.Receipt) error {
	if err := verifyMergedDigest(merged, receipt); err != nil {
		return err
	}
	shared := slices.Clone(w.layout.initialShared)
	if _, refusal := w.layout.shared.addPayloads(shared, updatePayload, merged); refusal != nil {
		return refusal
	}
	w.shared = shared
	return nil
}

func verifyMergedDigest(merged []byte, receipt *apiv1.Receipt) error {
	if digest := Digest(merged); !bytes.Equal(digest, receipt.GetMergedUpdateDigest()) {
		return fmt.Errorf("the merged update has digest %x, expected %x", digest, receipt.GetMergedUpdateDigest())
	}
	return nil
}

// VerifyMergedCheckpoint checks that the receipts of a checkpoint with a merged update continue the chain from heldHash, that
// of heldVersion, and that the last one names the update. Like any checkpoint, one without skipped_receipts restarts the chain.
func VerifyMergedCheckpoint(heldVersion uint32, heldHash []byte, checkpoint *apiv1.Checkpoint) error {
	hash, receipt := heldHash, checkpoint.GetReceipt()
	for _, skipped := range checkpoint.GetSkippedReceipts() {
		hash = HashReceipt(hash, skipped)
	}
	if hash = HashReceipt(hash, receipt); len(checkpoint.GetSkippedReceipts()) > 0 && !bytes.Equal(receipt.GetHash(), hash) {
		return fmt.Errorf("version %d has hash %x, expected %x after version %d with hash %x",
			receipt.GetVersion(), receipt.GetHash(), hash, heldVersion, heldHash)
	}
	return verifyMergedDigest(checkpoint.GetMergedUpdate(), receipt)
}
