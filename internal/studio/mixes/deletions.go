package mixes

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/jsonfile"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

const deletionsFormatVersion = 2

// deletions lists the mixes that designers have deleted. It is a file in the identity directory, because a state directory
// that is lost or rolled back is rebuilt from the coordinator, which still lists them.
type deletions struct {
	FormatVersion int      `json:"format_version"`
	Mixes         []uint64 `json:"mixes"`
	// GenesisHashes keeps a deletion from applying to another mix of the same number. The previous release recorded none.
	GenesisHashes map[uint64][]byte `json:"genesis_hashes,omitempty"`
}

func (r *Runner) getDeletionsPath() string {
	return filepath.Join(pki.GetIdentityDirectory(r.config.Home), "deleted-mixes.json")
}

// loadDeletions also repeats the deletions that the store has lost.
func (r *Runner) loadDeletions() error {
	if err := jsonfile.ReadAndMigrateFile(
		r.getDeletionsPath(),
		deletionsFormatVersion,
		&r.deletions,
	); err != nil &&
		!errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, number := range r.deletions.Mixes {
		record, err := r.store.GetMix(number)
		if err == nil && record != nil && !record.GetIsDeleted() {
			err = r.saveRecord(record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addDeletion makes saveRecord delete the mix. The caller holds the mutex.
func (r *Runner) addDeletion(spec *apiv1.MixSpec) error {
	next := deletions{deletionsFormatVersion, append(slices.Clone(r.deletions.Mixes), spec.GetNumber()), map[uint64][]byte{}}
	maps.Copy(next.GenesisHashes, r.deletions.GenesisHashes)
	next.GenesisHashes[spec.GetNumber()] = spec.GetGenesisHash()
	err := jsonfile.WriteFile(r.getDeletionsPath(), next)
	if err == nil {
		r.deletions = next
	}
	return err
}

func (d deletions) containsMix(spec *apiv1.MixSpec) bool {
	if hash, hasHash := d.GenesisHashes[spec.GetNumber()]; hasHash {
		return bytes.Equal(hash, spec.GetGenesisHash())
	}
	return slices.Contains(d.Mixes, spec.GetNumber())
}

// markIfDeleted waits for the final state, because a rolled-back store can hold a deleted mix as a live one.
func (d deletions) markIfDeleted(record *storepb.MixRecord) {
	mix := record.GetMix()
	if mix.GetStatus().GetState().IsFinal() && (d.containsMix(mix.GetSpec()) || mix.GetStatus().GetIsDeleted()) {
		record.IsDeleted, record.Generator, record.Name = true, nil, ""
	}
}

// sendDeletions tells the coordinator, so that the mixes stay deleted if the studio loses its whole home.
func (r *Runner) sendDeletions(ctx context.Context) error {
	r.mutex.Lock()
	numbers := r.deletions.Mixes
	r.mutex.Unlock()
	for _, number := range numbers {
		if err := r.sendDeletion(ctx, number); err != nil {
			return err
		}
	}
	return nil
}

// sendDeletion does nothing unless the mix is deleted and the coordinator has yet to confirm that.
func (r *Runner) sendDeletion(ctx context.Context, number uint64) error {
	record, err := r.store.GetMix(number)
	if err != nil || !record.GetIsDeleted() || IsLocal(record.GetMix().GetSpec()) || record.GetMix().GetStatus().GetIsDeleted() {
		return err
	}
	_, err = r.client.DeleteMix(ctx, number)
	if err != nil && apiv1.FindRefusal(err).GetCode() != apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN {
		return err
	}
	return r.UpdateRecord(number, func(record *storepb.MixRecord) error {
		record.Mix.Status.IsDeleted = true
		return nil
	})
}

// repeatLostDeletions sends the confirmed deletions that a restored or recovered coordinator lacks. It reads the records, because
// the file of the deletions lacks those of an earlier home.
func (r *Runner) repeatLostDeletions(ctx context.Context) error {
	var specs []*apiv1.MixSpec
	err := r.store.VisitMixes(func(record *storepb.MixRecord) error {
		if spec := record.GetMix().GetSpec(); record.GetIsDeleted() && r.isRequester(spec) && !IsLocal(spec) {
			specs = append(specs, spec)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, spec := range specs {
		reported, err := r.client.GetMix(ctx, spec.GetNumber())
		if err == nil && isSameMix(spec, reported.GetSpec()) && !reported.GetStatus().GetIsDeleted() {
			_, err = r.client.DeleteMix(ctx, spec.GetNumber())
		}
		if err != nil && apiv1.FindRefusal(err).GetCode() != apiv1.RefusalCode_REFUSAL_CODE_MIX_UNKNOWN {
			return err
		}
	}
	return nil
}
