package styles

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

const historyFormatVersion = 2

// history records which pairs each revision of one style had. It is immutable once it is loaded.
type history struct {
	FormatVersion int `json:"format_version"`
	// Changes is in chronological order. A revision recurs if its pairs do.
	Changes []change `json:"changes"`
	// FileDigests holds dataset.Entry.FileDigests by pair ID. It lacks the pairs that only release 178d49d has imported.
	FileDigests map[uint64][2]uint64 `json:"file_digests,omitempty"`
}

type change struct {
	Revision uint64 `json:"revision"`
	// Added holds the photos' paths by pair ID, for the new and the renamed pairs. Copies of one pair share an ID.
	Added   map[uint64][]string `json:"added,omitempty"`
	Removed []uint64            `json:"removed,omitempty"`
}

// computeRevision returns a hash of the set of pairs, so that a studio that has lost its history still gives different pairs
// different revisions. 32 bits keep the number readable, and it is never 0.
func computeRevision(ids []uint64) uint64 {
	encoded, _ := binary.Append(nil, binary.LittleEndian, slices.Compact(slices.Sorted(slices.Values(ids)))) // It cannot fail.
	digest := sha256.Sum256(encoded)
	return max(1, uint64(binary.LittleEndian.Uint32(digest[:])))
}

// IsEmptyRevision reports whether revision is that of a style without pairs.
func IsEmptyRevision(revision uint64) bool { return revision == computeRevision(nil) }

// addRevision returns a history whose latest revision has entries. It returns h itself if that is so already.
func (h *history) addRevision(entries []dataset.Entry) *history {
	previous, current := h.listLatestPairs(), map[uint64][]string{}
	for _, entry := range entries {
		current[entry.ID] = append(current[entry.ID], entry.Path)
	}
	next := change{Revision: computeRevision(dataset.ListIDs(entries)), Added: current}
	for id, paths := range previous {
		if current[id] == nil {
			next.Removed = append(next.Removed, id)
		} else if slices.Equal(paths, current[id]) {
			delete(next.Added, id)
		}
	}
	if len(next.Added)+len(next.Removed) == 0 {
		return h
	}
	return &history{FormatVersion: historyFormatVersion, Changes: append(slices.Clip(h.Changes), next), FileDigests: h.FileDigests}
}

// addFileDigests returns a history that has the digests of entries. It returns h itself if that is so already.
func (h *history) addFileDigests(entries []dataset.Entry) *history {
	digests := map[uint64][2]uint64{}
	for _, entry := range entries {
		if entry.FileDigests != h.FileDigests[entry.ID] {
			digests[entry.ID] = entry.FileDigests
		}
	}
	if len(digests) == 0 {
		return h
	}
	maps.Copy(digests, h.FileDigests)
	return &history{FormatVersion: historyFormatVersion, Changes: h.Changes, FileDigests: digests}
}

// addImpliedRemovals completes each change that adds all the pairs of its revision. A restore concatenates two histories, and
// the first change of the second one does not name the pairs that were deleted before it.
func (h *history) addImpliedRemovals() {
	for index, step := range h.Changes {
		if len(step.Removed) == 0 && step.Revision == computeRevision(slices.Collect(maps.Keys(step.Added))) {
			removed := (&history{Changes: h.Changes[:index]}).listLatestPairs()
			maps.DeleteFunc(removed, func(id uint64, _ []string) bool { return step.Added[id] != nil })
			h.Changes[index].Removed = slices.Sorted(maps.Keys(removed))
		}
	}
}

func (h *history) listLatestPairs() map[uint64][]string {
	pairs := map[uint64][]string{}
	for _, step := range h.Changes {
		maps.Copy(pairs, step.Added)
		for _, id := range step.Removed {
			delete(pairs, id)
		}
	}
	return pairs
}

// hasOnlyPairsOf reports whether h has revision, and that has every pair of the latest one.
func (h *history) hasOnlyPairsOf(revision uint64) bool {
	if len(h.Changes) > 0 && h.Changes[len(h.Changes)-1].Revision == revision {
		return true // The usual case needs no comparison of the pairs.
	}
	index := slices.IndexFunc(h.Changes, func(step change) bool { return step.Revision == revision })
	pairs := (&history{Changes: h.Changes[:index+1]}).listLatestPairs()
	for id := range h.listLatestPairs() {
		if pairs[id] == nil {
			return false
		}
	}
	return index >= 0
}

// findRevisions returns, for each revision, whether it has a pair for which isSelected is true.
func (h *history) findRevisions(isSelected func(id uint64) bool) map[uint64]bool {
	hasSelected, present := map[uint64]bool{}, map[uint64]bool{}
	for _, step := range h.Changes {
		for id := range step.Added {
			if isSelected(id) {
				present[id] = true
			}
		}
		for _, id := range step.Removed {
			delete(present, id)
		}
		hasSelected[step.Revision] = len(present) > 0
	}
	return hasSelected
}

// listIntactRevisions returns the set of revisions all of whose pairs are in the latest one.
func (h *history) listIntactRevisions() map[uint64]bool {
	latest, isIntact := h.listLatestPairs(), map[uint64]bool{}
	for revision, hasDeletedPair := range h.findRevisions(func(id uint64) bool { return latest[id] == nil }) {
		isIntact[revision] = !hasDeletedPair
	}
	return isIntact
}

// listRevisions returns the revisions that have a pair for which isSelected is true.
func (h *history) listRevisions(isSelected func(id uint64) bool) []uint64 {
	revisions := h.findRevisions(isSelected)
	maps.DeleteFunc(revisions, func(_ uint64, hasSelected bool) bool { return !hasSelected })
	return slices.Sorted(maps.Keys(revisions))
}
