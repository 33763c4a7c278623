package store

import (
	"errors"
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// VisitLiveMixes is VisitMixes, in the same order, for the mixes that have not ended. Its cost does not grow with the others.
func (m *Mixes) VisitLiveMixes(visit func(*storepb.MixRecord) error) error {
	records, err := m.ListLiveMixes()
	if err != nil {
		return err
	}
	slices.Reverse(records)
	localRecords := slices.DeleteFunc(slices.Clone(records), func(record *storepb.MixRecord) bool {
		return !isLocalNumber(record.GetMix().GetSpec().GetNumber())
	})
	return interleaveRecords(localRecords, func(visitStored func(*storepb.MixRecord) error) error {
		for _, record := range records {
			if err := visitStored(record); errors.Is(err, ErrStop) {
				return nil
			} else if err != nil {
				return err
			}
		}
		return nil
	}, visit)
}
