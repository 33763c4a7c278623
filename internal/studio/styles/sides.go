package styles

import (
	"maps"
	"slices"
	"sync"
)

// buildSwapCheck returns a dataset.LoadOptions.WasSwapped that covers the history of every style, because pairs can change their
// style. It returns nil before the first import, which then reads no file for the check.
func (l *Library) buildSwapCheck() func(id, swappedID uint64) bool {
	if !slices.ContainsFunc(slices.Collect(maps.Values(l.listHistories())), func(recorded *history) bool { return len(recorded.Changes) > 0 }) {
		return nil
	}
	getAdditions := sync.OnceValue(l.listAdditionsOfStyles) // Most layouts name their sides, and never need it.
	return func(id, swappedID uint64) bool {
		return slices.ContainsFunc(getAdditions(), func(additions map[uint64]int) bool { return additions[swappedID] > additions[id] })
	}
}

// buildImportCheck returns a dataset.LoadOptions.WasImported that covers the history of every style.
func (l *Library) buildImportCheck() func(id uint64) bool {
	getAdditions := sync.OnceValue(l.listAdditionsOfStyles)
	return func(id uint64) bool {
		return slices.ContainsFunc(getAdditions(), func(additions map[uint64]int) bool { return additions[id] > 0 })
	}
}

// listAdditionsOfStyles returns the result of listLastAdditions for each style.
func (l *Library) listAdditionsOfStyles() (additions []map[uint64]int) {
	for _, recorded := range l.listHistories() {
		additions = append(additions, recorded.listLastAdditions())
	}
	return additions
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
