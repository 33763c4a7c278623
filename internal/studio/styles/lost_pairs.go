package styles

// A lagging copy decides nothing about the styles, but a pair that it had and now lacks is deleted. It leaves such pairs in a replicated
// table, from which the next scan of a directory that counts withdraws them. Until then, a pair that returns needs no new admission.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

// lostPair is a pair in use that the copy of Home has lost.
type lostPair struct {
	Home    []byte `json:"home"`
	Style   string `json:"style"`
	EntryID uint64 `json:"entry_id"`
}

// lostPairTable has the keys of formatLostPairKey.
var lostPairTable = records.NewTable[lostPair]("lost-pairs")

func (h HomeIdentity) formatLostPairKey(pair lostPair) string {
	return h.formatKey(fmt.Sprintf("%.8x/%x/%x", pair.Home, pair.Style, pair.EntryID))
}

// readLostPairs omits the pairs of earlier enrollments.
func (s *scanner) readLostPairs() map[string]lostPair {
	pairs, _ := lostPairTable.List(s.config.Records) // Only this file writes them.
	maps.DeleteFunc(pairs, func(key string, pair lostPair) bool { return key != s.config.Identity.formatLostPairKey(pair) })
	return pairs
}

// updateLostPairs stores added, and deletes the other pairs that isEnded selects.
func (s *scanner) updateLostPairs(added map[string]lostPair, isEnded func(lostPair) bool) {
	stored := s.readLostPairs()
	endedKeys := slices.DeleteFunc(slices.Collect(maps.Keys(stored)), func(key string) bool { return added[key].EntryID != 0 || !isEnded(stored[key]) })
	maps.DeleteFunc(added, func(key string, _ lostPair) bool { return stored[key].EntryID != 0 })
	if len(added)+len(endedKeys) == 0 {
		return
	}
	_ = s.config.Records.Update(func(batch *records.Batch) error { // The store logs a failure, and the next scan repeats the update.
		batch.UseReserve()
		for key, pair := range added {
			lostPairTable.Put(batch, key, pair)
		}
		for _, key := range endedKeys {
			lostPairTable.Delete(batch, key)
		}
		return nil
	})
}

// recordLostPairs follows a scan of the agent's lagging copy. An unreadable pair is not lost, and a style without any pair only under a
// confirmed lease, as in keepVanishedStyles.
func (s *scanner) recordLostPairs(ctx context.Context, found *directoryScan, locations map[string]membership.StyleLocations) {
	unreadablePaths := slices.Collect(maps.Keys(found.listing.UnreadablePaths))
	for _, style := range found.identified {
		for _, pair := range style.Pairs {
			if pair.HasReadError {
				unreadablePaths = append(unreadablePaths, pair.Path)
			}
		}
	}
	unreadable, lost := pairfiles.NewPathSet(unreadablePaths), map[string]lostPair{}
	isUnreadable := func(photoPath string) bool {
		return found.isUnmounted(photoPath) || len(unreadable.FindContaining(photoPath)) > 0
	}
	for name, seenIDs := range found.seenPairs {
		if len(found.hashedPairs[name]) == 0 && len(seenIDs) > 0 && s.config.Decisions.ConfirmLease(ctx) != nil {
			continue
		}
		for id := range seenIDs {
			if photoPaths := locations[name].PathsInUse[id]; photoPaths != nil && !found.hashedPairs[name][id] && !slices.ContainsFunc(photoPaths, isUnreadable) {
				pair := lostPair{s.config.Identity.Own, name, id}
				lost[s.config.Identity.formatLostPairKey(pair)] = pair
			}
		}
	}
	s.updateLostPairs(lost, func(pair lostPair) bool {
		return slices.Equal(pair.Home, s.config.Identity.Own) && found.hashedPairs[pair.Style][pair.EntryID]
	})
}

// takeLostPairs returns by style the set of the pairs in use that the other home has lost, if this directory counts. It deletes the
// records that the decision log or this directory's scans have replaced.
func (s *scanner) takeLostPairs(locations map[string]membership.StyleLocations) map[string]map[uint64]bool {
	if !s.isEvidence.Load() {
		return nil
	}
	s.updateLostPairs(nil, func(pair lostPair) bool {
		return slices.Equal(pair.Home, s.config.Identity.Own) || locations[pair.Style].PathsInUse[pair.EntryID] == nil
	})
	lost := map[string]map[uint64]bool{}
	for _, pair := range s.readLostPairs() {
		if lost[pair.Style] == nil {
			lost[pair.Style] = map[uint64]bool{}
		}
		lost[pair.Style][pair.EntryID] = true
	}
	return lost
}
