package styles

import (
	"maps"
	"sync"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// refuseChangedSides applies dataset.Index.RefuseChangedSides with the history of every style, because pairs can change their style.
func (l *Library) refuseChangedSides(index *dataset.Index) {
	for _, recorded := range l.listHistories() {
		getAdditions := sync.OnceValue(recorded.listLastAdditions) // Most layouts name their sides, and never need it.
		index.RefuseChangedSides(func(id, swappedID uint64) bool { return getAdditions()[swappedID] > getAdditions()[id] })
	}
}

// buildImportCheck returns a dataset.LoadOptions.WasImported that covers the history of every style.
func (l *Library) buildImportCheck() func(id uint64) bool {
	getAdditions := sync.OnceValue(func() map[uint64]int {
		additions := map[uint64]int{}
		for _, recorded := range l.listHistories() {
			maps.Copy(additions, recorded.listLastAdditions())
		}
		return additions
	})
	return func(id uint64) bool { return getAdditions()[id] > 0 }
}

// listLastAdditions returns, by pair ID, the number of the last change that added the pair. The first change has number 1.
func (h *history) listLastAdditions() map[uint64]int {
	changeNumbers := map[uint64]int{}
	for index, step := range h.Changes {
		for id := range step.Added {
			changeNumbers[id] = index + 1
		}
	}
	return changeNumbers
}
