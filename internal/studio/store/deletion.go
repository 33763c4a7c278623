package store

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/store/storepb"
)

// ListOriginMixes returns, in ascending order, the mixes whose generators the records of one mix have reused, also before a deletion.
func ListOriginMixes(mixRecords ...*storepb.MixRecord) (origins []uint64) {
	for _, record := range mixRecords {
		origins = append(origins, record.GetFormerOriginMixes()...)
		for _, style := range record.GetGenerator().GetStyles() {
			if style.GetOriginMix() != 0 {
				origins = append(origins, style.GetOriginMix())
			}
		}
	}
	slices.Sort(origins)
	return slices.Compact(origins)
}

// MarkDeleted removes the generator and the name from record. It keeps the origins of record and of other, which may be nil.
func MarkDeleted(record, other *storepb.MixRecord) {
	record.FormerOriginMixes = ListOriginMixes(record, other)
	record.IsDeleted, record.Generator, record.Name = true, nil, ""
}
