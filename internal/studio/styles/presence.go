package styles

// This file decides whether the agent can show that the pairs of a revision still exist. It needs no decoding and no slot, so it also
// holds during a pause and outside the active hours.

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
)

// presence is what the latest reading of the data directory has shown. It is immutable.
type presence struct {
	// hashedPairs is that of pairfiles.Listing.ListHashedPairs. It is nil if the directory could not be listed.
	hashedPairs map[string]map[uint64]bool
	// unmountedProblems names the directories whose file system is unmounted or unreachable. unmountedPaths also has their counterparts.
	unmountedProblems []pairfiles.Problem
	unmountedPaths    pairfiles.PathSet
	// isCopy is set while the directory is no evidence. Of the pairs that it lacks, only those in seenPairs are deleted then.
	isCopy    bool
	seenPairs seenPairs
}

// pairStatus is ordered so that the status of several pairs is their maximum.
type pairStatus int

const (
	pairsPresent pairStatus = iota
	// pairsUnmounted is the status of pairs about which the agent knows as much as a stopped one.
	pairsUnmounted
	// pairsMissing covers deleted, edited, moved and unreadable pairs.
	pairsMissing
)

func (p *presence) isUnmounted(photoPath string) bool {
	return len(p.unmountedProblems) > 0 && (p.unmountedProblems[0].Path == "." || len(p.unmountedPaths.FindContaining(photoPath)) > 0)
}

// getPairStatus returns the status of the pairs of the style's latest revision. Before the first reading, they count as present.
func (v *view) getPairStatus(styleName string) (status pairStatus) {
	index := v.findStyle(styleName).pairIndex
	if v.presence == nil || index == nil {
		return pairsPresent
	}
	for id, photoPaths := range index.latestPairs {
		switch _, wasSeen := v.presence.seenPairs[styleName][id]; {
		case v.presence.hashedPairs[styleName][id] || (v.presence.isCopy && !wasSeen):
		case slices.ContainsFunc(photoPaths, v.presence.isUnmounted):
			status = pairsUnmounted
		default:
			return pairsMissing
		}
	}
	return status
}

// describeUnmounted returns why some of the data set cannot be checked, or "".
func (v *view) describeUnmounted() string {
	if v.presence == nil || len(v.presence.unmountedProblems) == 0 {
		return ""
	}
	return v.presence.unmountedProblems[0].Reason
}
