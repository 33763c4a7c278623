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
func mergeRosters(
	backup *apiv1.Roster, others []*apiv1.Roster, restoreCount uint32, unixMs int64,
) (merged *apiv1.Roster, conflicts []string) {
	rosters := append([]*apiv1.Roster{backup}, others...)
	merged = &apiv1.Roster{
		FormatVersion: apiv1.RosterFormatVersion, RestoreCount: restoreCount, RestoreUnixMs: unixMs, UnixMs: unixMs,
		MergedRosters: listNewestPositions(rosters),
	}
	var usedNumber uint64
	for _, roster := range rosters {
		usedNumber = max(usedNumber, roster.LastMixNumber)
		merged.AuditEventCount = max(merged.AuditEventCount, roster.AuditEventCount)
		for studioID, history := range roster.Histories {
			united := merged.GetOrAddHistory(studioID)
			united.StyleHolders = sortUnique(united.StyleHolders, history.GetStyleHolders())
		}
	}
	merged.LastMixNumber = state.ComputeRestoredMixNumber(slices.MaxFunc(rosters, (*apiv1.Roster).Compare), usedNumber,
		restoreCount, unixMs)

	studios, heads := map[string]*apiv1.Studio{}, selectHeads(rosters)
	for _, head := range heads {
		for _, other := range head.Studios {
			switch latest := studios[other.Id]; {
			case latest == nil || hasNeverJoined(latest):
				studios[other.Id] = proto.CloneOf(other)
			case hasNeverJoined(other) || findJoinTime(rosters, latest) > head.UnixMs:
			default:
				// A restore of version 1 has not recorded what it applied, but it gave a later consent a higher revision.
				isConsentLater := len(heads[0].MergedRosters) == 0 && heads[0].RestoreCount > head.RestoreCount &&
					latest.SharingRevision > other.SharingRevision
				if restrictStudio(latest, other, isConsentLater) {
					conflicts = append(conflicts, other.Id)
				}
			}
			removalUnixMs := head.Histories[other.Id].GetRemovalUnixMs()
			if other.IsRemoved && backup.Histories[other.Id].GetRemovalUnixMs() == 0 { // Version 1 has no histories.
				removalUnixMs = cmp.Or(removalUnixMs, head.UnixMs)
			}
			if removalUnixMs > backup.Histories[other.Id].GetRemovalUnixMs() {
				history := merged.GetOrAddHistory(other.Id)
				history.RemovalUnixMs = max(history.RemovalUnixMs, removalUnixMs)
			}
		}
	}
	for _, studioID := range slices.Sorted(maps.Keys(studios)) {
		merged.Studios = append(merged.Studios, studios[studioID])
	}
	return merged, sortUnique(conflicts)
}

// listNewestPositions returns the newest position in each cluster that rosters come from or stand for, oldest cluster first.
func listNewestPositions(rosters []*apiv1.Roster) (positions []*apiv1.RosterPosition) {
	for _, roster := range rosters {
		positions = append(append(positions, roster.GetPosition()), roster.MergedRosters...)
	}
	slices.SortFunc(positions, func(left, right *apiv1.RosterPosition) int {
		return cmp.Or(left.CompareClusters(right),
			cmp.Compare(right.ChangeCount, left.ChangeCount), cmp.Compare(right.UnixMs, left.UnixMs))
	})
	return slices.CompactFunc(positions, func(left, right *apiv1.RosterPosition) bool { return left.CompareClusters(right) == 0 })
}

// selectHeads returns the newest roster of each cluster, newest cluster first, without those that a restore has applied.
func selectHeads(rosters []*apiv1.Roster) []*apiv1.Roster {
	compareClusters := func(left, right *apiv1.Roster) int { return right.GetPosition().CompareClusters(left.GetPosition()) }
	heads := slices.SortedFunc(slices.Values(rosters), func(left, right *apiv1.Roster) int {
		return cmp.Or(compareClusters(left, right), cmp.Compare(right.CountChanges(), left.CountChanges()),
			cmp.Compare(right.FormatVersion, left.FormatVersion), cmp.Compare(right.UnixMs, left.UnixMs))
	})
	heads = slices.CompactFunc(heads, func(left, right *apiv1.Roster) bool { return compareClusters(left, right) == 0 })
	var applied []*apiv1.RosterPosition
	for _, head := range heads {
		applied = append(applied, head.MergedRosters...)
	}
	return slices.DeleteFunc(heads, func(head *apiv1.Roster) bool {
		own := head.GetPosition()
		return slices.ContainsFunc(applied, func(position *apiv1.RosterPosition) bool {
			return position.CompareClusters(own) == 0 && position.ChangeCount >= own.ChangeCount
		})
	})
}

func hasNeverJoined(studio *apiv1.Studio) bool {
	return !studio.IsRemoved && studio.CheckUnused() == nil
}

// findJoinTime returns when the studio has redeemed an invitation with its key, or 0 if no roster says so.
func findJoinTime(rosters []*apiv1.Roster, studio *apiv1.Studio) (unixMs int64) {
	hasKey := func(other *apiv1.Studio) bool {
		return other.Id == studio.Id && len(studio.KeyFingerprint) > 0 && bytes.Equal(other.KeyFingerprint, studio.KeyFingerprint)
	}
	for _, roster := range rosters {
		if slices.ContainsFunc(roster.Studios, hasKey) {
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
	if !bytes.Equal(latest.KeyFingerprint, other.KeyFingerprint) {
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
	stored := map[string]*apiv1.Studio{}
	for _, studio := range backup.Studios {
		stored[studio.Id] = studio
	}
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
