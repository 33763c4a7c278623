package mixes

import (
	"strings"

	"github.com/sketchmix/sketchmix/internal/studio/sealing"
	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// reconcileRequestedMixes repairs the records that were derived without a sealing key or migrated own styles that a restore
// has returned since. The restore itself repairs only the records that its backup has. It precedes loadLiveMixes.
func (k *recordKeeper) reconcileRequestedMixes() error {
	var changedRecords []*storepb.MixRecord
	err := k.config.Store.VisitMixes(func(record *storepb.MixRecord) error {
		spec := record.GetMix().GetSpec()
		if spec.GetRequester() != k.config.Studio || IsLocal(spec) {
			return nil
		}
		hasAddedStyles := k.addMissingOwnStyles(record)
		isErrorOutdated := strings.Contains(record.GetRecoveryError(), sealing.ErrKeyMissing.Error()) && k.config.Keyring.CanOpenHeads(spec)
		if isErrorOutdated {
			record.RecoveryError = ""
		}
		if hasAddedStyles || isErrorOutdated {
			changedRecords = append(changedRecords, record)
		}
		return nil
	})
	for index := 0; index < len(changedRecords) && err == nil; index++ {
		err = k.config.Store.PutMix(changedRecords[index])
	}
	return err
}

// addMissingOwnStyles reports whether it has set record.OwnStyles. A generator that was trained without those styles is not
// labelled with them.
func (k *recordKeeper) addMissingOwnStyles(record *storepb.MixRecord) bool {
	if len(record.GetOwnStyles()) > 0 || (!IsBlendLost(record) && !record.GetIsBlendUnverified()) {
		return false
	}
	spec := record.GetMix().GetSpec()
	ownStyles := k.findOwnStyles(spec)
	if len(ownStyles) == 0 {
		return false
	}
	// No generator is trained for a lost blend, so one that the mix has is from a home that had the key.
	if !IsBlendLost(record) && (record.GetGenerator() != nil || k.config.Store.Generators.HasGeneratorFile(spec.GetNumber())) {
		return false
	}
	record.OwnStyles, record.IsBlendUnverified = ownStyles, false
	return true
}
