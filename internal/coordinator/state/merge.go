package state

import (
	"fmt"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/kv"
	"github.com/sketchmix/sketchmix/internal/model"
)

// MinMergedRoundCount is the least number of updates that a merged update replaces. It is as large as 3 to 4 of them.
const MinMergedRoundCount = 4

// needsMergedUpdate reports whether the round that is being committed is the last averaged one, and lacks a member that may be
// far behind. Any other mix is spared the arithmetic and the rounding.
func (mix *mixEntry) needsMergedUpdate() bool {
	if _, roundCount := mix.layout.CountAveragedRounds(); mix.Status.Version != roundCount || !mix.Spec.IsSealed() {
		return false
	}
	return mix.countMembers(func(index int) bool {
		member := mix.Status.Members[index]
		return member.IsContributing() && !mix.hasDelivered(index) && member.ContributionCount+MinMergedRoundCount <= mix.Status.Version
	}) > 0
}

func (p *pendingVersion) computeMergedUpdate(store kv.Reader) error {
	weights, err := p.mix.readWeights(store, p.version.Receipt.Version-1)
	if err == nil {
		p.version.MergedUpdate, err = weights.ComputeMergedUpdate(p.version.Update)
	}
	if err != nil {
		return fmt.Errorf("merge the updates of mix %d: %w", p.mix.Spec.Number, err)
	}
	if p.version.MergedUpdate != nil {
		p.version.Receipt.MergedUpdateDigest = model.Digest(p.version.MergedUpdate)
	}
	return nil
}

// GetMergedCheckpoint returns the checkpoint that replaces the averaged versions after heldVersion, or nil if the mix has no
// merged update or those versions are too few.
func (m *Machine) GetMergedCheckpoint(store kv.Reader, viewer string, number uint64, heldVersion uint32) (*apiv1.Checkpoint, error) {
	mix, viewerIndex, err := m.findVersions(store, viewer, number)
	if err != nil {
		return nil, err
	}
	_, version := mix.layout.CountAveragedRounds()
	if uint64(heldVersion)+MinMergedRoundCount > uint64(version) || version > mix.Status.Version {
		return nil, nil
	}
	stored, err := mix.readVersion(store, version)
	if len(stored.GetMergedUpdate()) == 0 {
		return nil, err
	}
	checkpoint := &apiv1.Checkpoint{Receipt: stored.Receipt, MergedUpdate: stored.MergedUpdate}
	// A reader that is behind the stored checkpoint restarts its chain in any case.
	for skipped := heldVersion + 1; heldVersion >= mix.CheckpointVersion && skipped < version; skipped++ {
		earlier, err := mix.readVersion(store, skipped)
		if earlier == nil {
			return nil, err
		}
		earlier.Receipt.Hash = nil
		checkpoint.SkippedReceipts = append(checkpoint.SkippedReceipts, earlier.Receipt.CloneVT())
	}
	checkpoint.Rows, err = m.selectRows(store, mix, viewerIndex, nil, 1, version)
	return checkpoint, err
}
