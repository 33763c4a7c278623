package mixes

import (
	"strings"

	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// reconcileRequestedMixes repairs the records that were derived without a sealing key or an entry of own-styles.json that a restore
// has returned since. The restore itself repairs only the records that its backup has. It precedes loadLiveMixes.
func (r *Runner) reconcileRequestedMixes() error {
	var changedRecords []*storepb.MixRecord
	err := r.store.VisitMixes(func(record *storepb.MixRecord) error {
		spec := record.GetMix().GetSpec()
		if !r.isRequester(spec) || IsLocal(spec) {
			return nil
		}
		hasAddedStyles := r.addMissingOwnStyles(record)
		isErrorOutdated := strings.Contains(record.GetRecoveryError(), sealing.ErrKeyMissing.Error()) && r.config.Keyring.CanOpenHeads(spec)
		if isErrorOutdated {
			record.RecoveryError = ""
		}
		if hasAddedStyles || isErrorOutdated {
			changedRecords = append(changedRecords, record)
		}
		return nil
	})
	for index := 0; index < len(changedRecords) && err == nil; index++ {
		err = r.store.PutMix(changedRecords[index])
	}
	return err
}

// addMissingOwnStyles reports whether it has set record.OwnStyles. A generator that was trained without those styles is not
// labelled with them.
func (r *Runner) addMissingOwnStyles(record *storepb.MixRecord) bool {
	if len(record.GetOwnStyles()) > 0 || (!IsBlendLost(record) && !record.GetIsBlendUnverified()) {
		return false
	}
	spec := record.GetMix().GetSpec()
	ownStyles := r.findOwnStyles(spec)
	if len(ownStyles) == 0 {
		return false
	}
	// No generator is trained for a lost blend, so one that the mix has is from a home that had the key.
	if !IsBlendLost(record) && (record.GetGenerator() != nil || r.store.HasGeneratorFile(spec.GetNumber())) {
		return false
	}
	record.OwnStyles, record.IsBlendUnverified = ownStyles, false
	return true
}
