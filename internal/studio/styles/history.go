package styles

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// changeTable holds the changes of all histories by a hash of their content. Each names its parent, so the union of two homes'
// tables is a tree, in which every revision of either keeps its pairs.
var changeTable = records.NewTable[Change]("style-revisions")

// history records which pairs each revision of one style had. It is immutable once it is part of a view.
type history struct {
	// changes is in chronological order, and each is relative to the previous one. A revision recurs if its pairs do.
	changes []Change
	// latestKey is that of the last stored change.
	latestKey string
}

// Change is the difference between two revisions of a style.
type Change struct {
	Style string `json:"style"`
	// ParentKey is empty for a first change. Order exceeds that of every change that the writer had.
	ParentKey string `json:"parent_key,omitempty"`
	Order     int64  `json:"order"`
	Revision  uint64 `json:"revision"`
	// Added holds the photos' paths by pair ID, for the new and the renamed pairs. Copies of one pair share an ID.
	Added   map[uint64][]string `json:"added,omitempty"`
	Removed []uint64            `json:"removed,omitempty"`
	// ContentIDs holds pairfiles.Entry.ContentID by the ID of a pair that is added for the first time. A pair that an earlier release stored without one is added again.
	ContentIDs map[uint64]uint64 `json:"content_ids,omitempty"`
	// PhotoKeys and SketchKeys hold, by pair ID, hashes that other versions of an added pair may also have.
	PhotoKeys  map[uint64][]uint64 `json:"photo_keys,omitempty"`
	SketchKeys map[uint64][]uint64 `json:"sketch_keys,omitempty"`
}

// PutChange stores a change and returns its key.
func PutChange(batch *records.Batch, added Change) (key string) {
	encoded, _ := json.Marshal(added) // Put reports the same error.
	key = fmt.Sprintf("%.12x", sha256.Sum256(encoded))
	changeTable.Put(batch, key, added)
	return key
}

func (h *history) storeLatestChange(store *records.Store, styleName string) error {
	return store.Update(func(batch *records.Batch) error {
		added := h.getLatestChange()
		added.Style, added.ParentKey = styleName, h.latestKey
		h.latestKey = PutChange(batch, added)
		return nil
	})
}

// readHistories omits the changes that lack an ancestor. Their revisions then count as having deleted pairs.
func readHistories(reader records.Reader) (map[string]*history, error) {
	stored, err := changeTable.List(reader)
	histories, isComplete := map[string]*history{}, map[string]bool{"": true}
	for _, key := range slices.SortedFunc(maps.Keys(stored), func(first, second string) int {
		return cmp.Or(cmp.Compare(stored[first].Order, stored[second].Order), cmp.Compare(first, second))
	}) {
		next := stored[key]
		if isComplete[key] = isComplete[next.ParentKey]; !isComplete[key] {
			continue
		}
		content := cmp.Or(histories[next.Style], &history{})
		if next.ParentKey != content.latestKey {
			branch := &history{}
			for ancestorKey := key; ancestorKey != ""; ancestorKey = stored[ancestorKey].ParentKey {
				branch.changes = append(branch.changes, stored[ancestorKey])
			}
			slices.Reverse(branch.changes)
			next.Added, next.Removed = content.comparePairs(branch.listLatestPairs())
		}
		histories[next.Style] = &history{append(content.changes, next), key}
	}
	return histories, err
}

// ComputeRevision returns a hash of the set of pairs, so that a studio that has lost its history still gives different pairs
// different revisions. 32 bits keep the number readable, and it is never 0.
func ComputeRevision(ids []uint64) uint64 {
	encoded, _ := binary.Append(nil, binary.LittleEndian, slices.Compact(slices.Sorted(slices.Values(ids)))) // It cannot fail.
	digest := sha256.Sum256(encoded)
	return max(1, uint64(binary.LittleEndian.Uint32(digest[:])))
}

// IsEmptyRevision reports whether revision is that of a style without pairs.
func IsEmptyRevision(revision uint64) bool { return revision == ComputeRevision(nil) }

// NewRevisionChecker returns a function that reports whether a style of the home has ever had a revision, or that has no pairs.
func NewRevisionChecker(reader records.Reader) func(styleName string, revision uint64) bool {
	return func(styleName string, revision uint64) bool {
		changes, _ := changeTable.ListInWriteOrder(reader) // After an error, the revision counts as another home's.
		return IsEmptyRevision(revision) ||
			slices.ContainsFunc(changes, func(step Change) bool { return step.Style == styleName && step.Revision == revision })
	}
}

// getLatestChange returns the zero value for an empty history.
func (h *history) getLatestChange() Change {
	if len(h.changes) == 0 {
		return Change{}
	}
	return h.changes[len(h.changes)-1]
}

// comparePairs returns Change.Added and Change.Removed for a next revision with pairs, which it modifies.
func (h *history) comparePairs(pairs map[uint64][]string) (added map[uint64][]string, removed []uint64) {
	for id, paths := range h.listLatestPairs() {
		if pairs[id] == nil {
			removed = append(removed, id)
		} else if slices.Equal(paths, pairs[id]) {
			delete(pairs, id)
		}
	}
	return pairs, removed
}

// addRevision returns a history whose latest revision has entries. It returns h itself if that is so already. findPredecessor, which
// may be nil, returns the digest of the sketch of which another is an edit, or "".
func (h *history) addRevision(entries []pairfiles.Entry, findPredecessor func(sketchDigest string) string) *history {
	pairs := map[uint64][]string{}
	for _, entry := range entries {
		pairs[entry.ID] = append(pairs[entry.ID], entry.Path)
	}
	next := Change{
		Order: max(h.getLatestChange().Order+1, time.Now().UnixMicro()), Revision: ComputeRevision(pairfiles.ListIDs(entries)),
		PhotoKeys: map[uint64][]uint64{}, SketchKeys: map[uint64][]uint64{}, ContentIDs: map[uint64]uint64{},
	}
	next.Added, next.Removed = h.comparePairs(maps.Clone(pairs))
	isIdentified := h.indexPairs().contentIDs
	for _, entry := range entries {
		if entry.ContentID != 0 && !isIdentified[entry.ContentID] {
			next.Added[entry.ID], next.ContentIDs[entry.ID] = pairs[entry.ID], entry.ContentID
		}
	}
	if len(next.Added)+len(next.Removed) == 0 {
		return h
	}
	for _, entry := range entries {
		if next.Added[entry.ID] == nil || entry.FileDigests == [2]uint64{} {
			continue
		}
		sketchDigests := []string{string(entry.PixelDigests[1][:])}
		if findPredecessor != nil {
			sketchDigests = append(sketchDigests, findPredecessor(sketchDigests[0]))
		}
		next.PhotoKeys[entry.ID] = listKeys(entry.FileDigests[0], string(entry.PixelDigests[0][:]))
		next.SketchKeys[entry.ID] = listKeys(entry.FileDigests[1], sketchDigests...)
	}
	return &history{append(slices.Clip(h.changes), next), h.latestKey}
}

// listKeys returns fileDigest and the first 8 bytes of each known one of pixelDigests.
func listKeys(fileDigest uint64, pixelDigests ...string) []uint64 {
	keys := []uint64{fileDigest}
	for _, digest := range pixelDigests {
		if strings.Trim(digest, "\x00") != "" {
			keys = append(keys, binary.LittleEndian.Uint64([]byte(digest)))
		}
	}
	return keys
}

func (h *history) listLatestPairs() map[uint64][]string {
	pairs := map[uint64][]string{}
	for _, step := range h.changes {
		maps.Copy(pairs, step.Added)
		for _, id := range step.Removed {
			delete(pairs, id)
		}
	}
	return pairs
}

// findRevisions returns, for each revision, whether it has a pair for which isSelected is true.
func (h *history) findRevisions(isSelected func(id uint64) bool) map[uint64]bool {
	hasSelected, present := map[uint64]bool{}, map[uint64]bool{}
	for _, step := range h.changes {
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
