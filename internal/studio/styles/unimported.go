package styles

// This file predicts from the hashes whether a pending import will change a style's revision. An import can wait for days, and a rename or
// a lost cache needs one too.

import (
	"maps"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
)

// HasUnimportedPairs reports whether pairs were added to the style, edited or deleted, and await their import, as outside the active hours.
func (c catalog) HasUnimportedPairs(styleName string) bool {
	target := c.getView().findStyle(styleName)
	return target.isImportPending() && target.outdatedRevision != 0 && target.outdatedRevision == target.history.getLatestChange().Revision
}

// findOutdatedRevision returns assignment.outdatedRevision.
func (s *scanner) findOutdatedRevision(
	scanned pairfiles.IdentifiedStyle, verdicts []membership.Verdict, assigned assignment, unreadablePaths map[string]pairfiles.Problem,
) uint64 {
	target := s.getView().findStyle(scanned.Name)
	if target.historyPairCount == 0 {
		return 0
	}
	missingPairs := maps.Clone(target.pairIndex.latestPairs)
	for index := range scanned.Pairs {
		if verdicts[index].Outcome != membership.Held {
			delete(missingPairs, scanned.Pairs[index].EntryID)
		}
	}
	s.trackingMutex.Lock()
	importedSum := s.history.ImportedSums[scanned.Name]
	s.trackingMutex.Unlock()
	// With unchanged files and holds, an expected pair that the revision lacks is one that every import skips.
	hasAddition := importedSum != 0 && importedSum != assigned.digestSum &&
		slices.ContainsFunc(assigned.expectedIDs, func(id uint64) bool { return target.pairIndex.latestPairs[id] == nil })
	if (len(missingPairs) == 0 && !hasAddition) || checkPairsReadable(target.history, unreadablePaths) != nil {
		return 0
	}
	return target.history.getLatestChange().Revision
}

// storeImportedSums precedes findOutdatedRevision and the agent's exit.
func (s *scanner) storeImportedSums() {
	s.updateHistory(func(next *directoryHistory) {
		for name, target := range s.getView().styles {
			if target.listed != nil && !target.hasChanged() && next.ImportedSums[name] != target.digestSum {
				sums := map[string]uint64{}
				maps.Copy(sums, next.ImportedSums)
				sums[name], next.ImportedSums = target.digestSum, sums
			}
		}
	})
}
