package styles

import (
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
