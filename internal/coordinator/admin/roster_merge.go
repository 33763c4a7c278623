package admin

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/state"
)

// Each restore creates a cluster, and the records of several may survive. Within one cluster, the newest roster is right. A
// restored cluster also stands for the rosters that its restore has applied. Between any other two, each restriction wins.

// mergeRosters returns the first roster of the cluster of restoreCount that a restore creates at unixMs, and the studios about
// which the clusters disagree. Its removals are those that backup lacks. It has no revocation list and no addresses.
// Its mix numbers continue above usedNumber and those of all rosters.
func mergeRosters(
	backup *apiv1.Roster, others []*apiv1.Roster, usedNumber uint64, restoreCount uint32, unixMs int64,
) (merged *apiv1.Roster, conflicts []string) {
	rosters := append([]*apiv1.Roster{backup}, others...)
	merged = &apiv1.Roster{
		FormatVersion: apiv1.RosterFormatVersion, RestoreCount: restoreCount, RestoreUnixMs: unixMs, UnixMs: unixMs,
		MergedRosters: listNewestPositions(rosters), Histories: uniteStyleHolders(rosters),
	}
	for _, roster := range rosters {
		usedNumber = max(usedNumber, roster.LastMixNumber)
		merged.AuditEventCount = max(merged.AuditEventCount, roster.AuditEventCount)
	}
	merged.LastMixNumber = state.ComputeRestoredMixNumber(slices.MaxFunc(rosters, (*apiv1.Roster).Compare), usedNumber,
		restoreCount, unixMs)

	backupRevisions := map[string]uint64{}
	for _, studio := range backup.Studios {
		backupRevisions[studio.Id] = studio.SharingRevision
	}
	studios, heads := map[string]*apiv1.Studio{}, selectHeads(rosters)
	for _, head := range heads {
		for _, other := range head.Studios {
			switch latest := studios[other.Id]; {
			case latest == nil || hasNeverJoined(latest):
				studios[other.Id] = proto.CloneOf(other)
			case hasNeverJoined(other) || findJoinTime(rosters, latest) > head.UnixMs:
			case len(latest.KeyFingerprint) == 0 && heads[0].Histories[other.Id].GetJoinUnixMs() > head.UnixMs:
				// The studio has joined after head, and its key has been revoked since.
			default:
				// A restore of version 1 has not recorded what it applied, but each join and each consent raises the revision.
				isLater := hasUnrecordedRestoreAfter(heads[0], head) && latest.SharingRevision > other.SharingRevision
				if (!isLater || hasKeyFromBefore(rosters, latest, head)) && restrictStudio(latest, other, isLater) {
					conflicts = append(conflicts, other.Id)
				}
			}
		}
	}
	for _, roster := range rosters {
		// Version 1 has no histories, so a head does not show a removal that a readmission has followed.
		if !slices.Contains(heads, roster) && (roster.FormatVersion >= 2 || !includesRoster(roster, backup)) {
			continue
		}
		for _, other := range roster.Studios {
			removalUnixMs := roster.Histories[other.Id].GetRemovalUnixMs()
			if other.IsRemoved && (backup.Histories[other.Id].GetRemovalUnixMs() == 0 || other.SharingRevision > backupRevisions[other.Id]) {
				removalUnixMs = cmp.Or(removalUnixMs, roster.UnixMs)
			}
			if removalUnixMs > backup.Histories[other.Id].GetRemovalUnixMs() {
				history := merged.GetOrAddHistory(other.Id)
				history.RemovalUnixMs = max(history.RemovalUnixMs, removalUnixMs)
			}
		}
	}
	for _, studioID := range slices.Sorted(maps.Keys(studios)) {
		merged.Studios = append(merged.Studios, studios[studioID])
		if log := selectCommittedLog(heads, studioID); log != nil {
			merged.GetOrAddHistory(studioID).CommittedLog = log
		}
		if fingerprint := findRemovedKey(heads, studioID); studios[studioID].IsRemoved && fingerprint != nil {
			merged.GetOrAddHistory(studioID).RemovedKeyFingerprint = fingerprint
		}
	}
	return merged, sortUnique(conflicts)
}

// findRemovedKey returns the removed_key_fingerprint of the studio's latest removal for which heads have one, or nil.
func findRemovedKey(heads []*apiv1.Roster, studioID string) []byte {
	var latest *apiv1.StudioHistory
	for _, head := range heads {
		history := head.Histories[studioID]
		if history.GetRemovedKeyFingerprint() != nil && (latest == nil || history.RemovalUnixMs > latest.RemovalUnixMs) {
			latest = history
		}
	}
	return latest.GetRemovedKeyFingerprint()
}

// uniteStyleHolders returns histories by studio ID, in which only the style holders and the keys of removed homes are set.
func uniteStyleHolders(rosters []*apiv1.Roster) map[string]*apiv1.StudioHistory {
	united := new(apiv1.Roster)
	for _, roster := range rosters {
		for studioID, history := range roster.Histories {
			merged := united.GetOrAddHistory(studioID)
			merged.StyleHolders = sortUnique(merged.StyleHolders, history.GetStyleHolders())
			merged.HeldStyles = state.UniteHeldStyles(merged.HeldStyles, history.GetHeldStyles())
			merged.RemovedHomeKeys = state.UniteRemovedHomeKeys(merged.RemovedHomeKeys, history.GetRemovedHomeKeys())
		}
	}
	return united.Histories
}

// listNewestPositions returns the newest position in each cluster that rosters come from or stand for, oldest cluster first.
func listNewestPositions(rosters []*apiv1.Roster) (newest []*apiv1.RosterPosition) {
	var positions []*apiv1.RosterPosition
	for _, roster := range rosters {
		positions = append(append(positions, roster.GetPosition()), roster.MergedRosters...)
	}
	slices.SortFunc(positions, func(left, right *apiv1.RosterPosition) int {
		return cmp.Or(right.Compare(left), cmp.Compare(right.UnixMs, left.UnixMs))
	})
	for _, position := range positions {
		if !isIncluded(position, newest) {
			newest = append(newest, position)
		}
	}
	slices.Reverse(newest)
	return newest
}

// selectHeads returns the newest roster of each history, newest cluster first, without those that a restore has applied.
func selectHeads(rosters []*apiv1.Roster) (heads []*apiv1.Roster) {
	sorted := slices.SortedFunc(slices.Values(rosters), func(left, right *apiv1.Roster) int {
		return cmp.Or(right.GetPosition().Compare(left.GetPosition()),
			cmp.Compare(right.FormatVersion, left.FormatVersion), cmp.Compare(right.UnixMs, left.UnixMs))
	})
	for index, roster := range sorted {
		if !slices.ContainsFunc(sorted[:index], func(later *apiv1.Roster) bool {
			return includesRoster(later, roster) || isIncluded(roster.GetPosition(), later.MergedRosters) && !lacksRemoval(later, roster)
		}) {
			heads = append(heads, roster)
		}
	}
	return heads
}

// includesRoster reports whether later is earlier or follows it in the same history. The positions do not suffice, because a
// recovery by an earlier release rolls the counters back and keeps the cluster's identity.
func includesRoster(later, earlier *apiv1.Roster) bool {
	laterStudios := indexStudios(later)
	return later.GetPosition().Includes(earlier.GetPosition()) && (later.FormatVersion < 2 || !lacksRemoval(later, earlier)) &&
		!slices.ContainsFunc(earlier.Studios, func(studio *apiv1.Studio) bool {
			joinCount := len(later.Histories[studio.Id].GetKeyFingerprints()) // It is 0 in version 1.
			return !canFollow(laterStudios[studio.Id], studio, joinCount == 0 || joinCount > countJoins(earlier, studio))
		})
}

// countJoins returns a lower bound of the studio's joins that the roster's cluster has recorded. A restore can add a studio without one.
func countJoins(roster *apiv1.Roster, studio *apiv1.Studio) int {
	if roster.FormatVersion < 2 && roster.RestoreCount == 0 && studio.SharingRevision > 0 {
		return 1
	}
	return len(roster.Histories[studio.Id].GetKeyFingerprints())
}

// canFollow reports whether one history can lead from earlier to later. Each join and each consent raises the revision, so only
// a revocation or a removal changes a studio without that.
func canFollow(later, earlier *apiv1.Studio, mayHaveJoinedSince bool) bool {
	hasOtherKey := len(later.GetKeyFingerprint()) > 0 && !bytes.Equal(later.KeyFingerprint, earlier.KeyFingerprint)
	if later.GetSharingRevision() > earlier.SharingRevision {
		return !hasOtherKey || mayHaveJoinedSince
	}
	return later.GetSharingRevision() == earlier.SharingRevision && !hasOtherKey &&
		(later.GetIsRemoved() || !earlier.IsRemoved && proto.Equal(later.GetSharing(), earlier.Sharing))
}

// lacksRemoval reports whether earlier shows a removal of a studio of which later shows none.
func lacksRemoval(later, earlier *apiv1.Roster) bool {
	hasRemoval := func(roster *apiv1.Roster, studio *apiv1.Studio) bool {
		return studio.GetIsRemoved() || roster.Histories[studio.GetId()].GetRemovalUnixMs() != 0
	}
	laterStudios := indexStudios(later)
	return slices.ContainsFunc(earlier.Studios, func(studio *apiv1.Studio) bool {
		return hasRemoval(earlier, studio) && !hasRemoval(later, laterStudios[studio.Id])
	})
}

func indexStudios(roster *apiv1.Roster) map[string]*apiv1.Studio {
	studios := map[string]*apiv1.Studio{}
	for _, studio := range roster.Studios {
		studios[studio.Id] = studio
	}
	return studios
}

func isIncluded(position *apiv1.RosterPosition, others []*apiv1.RosterPosition) bool {
	return slices.ContainsFunc(others, func(other *apiv1.RosterPosition) bool { return other.Includes(position) })
}

// hasUnrecordedRestoreAfter reports whether newest comes from or stands for a cluster after that of head, whose restore may
// have applied head or a later roster without recording it.
func hasUnrecordedRestoreAfter(newest, head *apiv1.Roster) bool {
	return slices.ContainsFunc(append(slices.Clone(newest.MergedRosters), newest.GetPosition()), func(position *apiv1.RosterPosition) bool {
		return position.RestoreUnixMs == 0 && position.Compare(head.GetPosition()) > 0
	})
}

// hasKeyFromBefore reports whether a roster shows that the studio had its key before head, so that head knows the key's fate.
func hasKeyFromBefore(rosters []*apiv1.Roster, studio *apiv1.Studio, head *apiv1.Roster) bool {
	return slices.ContainsFunc(rosters, func(roster *apiv1.Roster) bool {
		history := roster.Histories[studio.Id]
		if head.GetPosition().Includes(roster.GetPosition()) {
			return hasStudioKey(roster, studio) ||
				slices.ContainsFunc(history.GetKeyFingerprints(), func(key []byte) bool { return bytes.Equal(key, studio.KeyFingerprint) })
		}
		return hasStudioKey(roster, studio) && history.GetJoinUnixMs() != 0 && history.GetJoinUnixMs() <= head.UnixMs
	})
}

func hasStudioKey(roster *apiv1.Roster, studio *apiv1.Studio) bool {
	return len(studio.KeyFingerprint) > 0 && slices.ContainsFunc(roster.Studios, func(other *apiv1.Studio) bool {
		return other.Id == studio.Id && bytes.Equal(other.KeyFingerprint, studio.KeyFingerprint)
	})
}

func hasNeverJoined(studio *apiv1.Studio) bool {
	return !studio.IsRemoved && studio.CheckUnused() == nil
}

// findJoinTime returns when the studio has redeemed an invitation with its key, or 0 if no roster says so.
func findJoinTime(rosters []*apiv1.Roster, studio *apiv1.Studio) (unixMs int64) {
	for _, roster := range rosters {
		if hasStudioKey(roster, studio) {
			unixMs = max(unixMs, roster.Histories[studio.Id].GetJoinUnixMs())
		}
	}
	return unixMs
}

// restrictStudio adds the restrictions of other to latest, and reports whether the two differ.
func restrictStudio(latest, other *apiv1.Studio, isConsentLater bool) (isConflict bool) {
	isConflict = latest.IsRemoved != other.IsRemoved
	latest.IsRemoved = latest.IsRemoved || other.IsRemoved
	latest.SharingRevision = max(latest.SharingRevision, other.SharingRevision)
	if !bytes.Equal(latest.KeyFingerprint, other.KeyFingerprint) || !bytes.Equal(latest.SecondKeyFingerprint, other.SecondKeyFingerprint) {
		latest.KeyFingerprint, isConflict = nil, true
	}
	if latest.IsRemoved {
		latest.Sharing = nil
	} else if !isConsentLater && !proto.Equal(latest.Sharing, other.Sharing) {
		latest.Sharing, isConflict = apiv1.IntersectSharing(latest.Sharing, other.Sharing), true
		latest.SharingRevision++
	}
	return isConflict
}

// discardUntrustedChanges takes out of merged what a thief of the authority's key may have done after backup and the new
// administrator could not undo: removals, which delete heads, and wider consents. It returns the studios of those removals. No
// head is served meanwhile, because a new authority revokes every studio.
func discardUntrustedChanges(merged, backup *apiv1.Roster) (removedStudios []string) {
	stored := indexStudios(backup)
	for _, latest := range merged.Studios {
		trusted, history := stored[latest.Id], merged.GetOrAddHistory(latest.Id)
		if trusted == nil || hasNeverJoined(trusted) || trusted.IsRemoved { // The backup has none of its heads.
			trusted = &apiv1.Studio{IsRemoved: latest.IsRemoved}
		} else if latest.IsRemoved || history.RemovalUnixMs != 0 {
			removedStudios, history.RemovalUnixMs = append(removedStudios, latest.Id), 0
		}
		if latest.IsRemoved && !trusted.IsRemoved {
			latest.IsRemoved, latest.Sharing = false, trusted.Sharing
		} else if latest.Sharing != nil && !proto.Equal(latest.Sharing, trusted.Sharing) {
			latest.Sharing = apiv1.IntersectSharing(latest.Sharing, trusted.Sharing)
			latest.SharingRevision++
		}
	}
	return removedStudios
}

func sortUnique(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
