package membership

// This file has the rule that a hold ends only by a release, or when its pair returns to the style on whose account it is held.

import (
	"slices"

	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

type assignmentKey struct {
	sketch  sketchKey
	styleID string
}

// findOpenHold returns the hold that keeps a sketch out of style, its origin, or nil. No command and no sharing changes whether there is one, so a
// hold follows its pair into a private style too, which the owner may share later.
func (d *decider) findOpenHold(style *scannedStyle, key sketchKey) *pb.Assignment {
	own := d.state.findAssignment(key, style.id)
	if own.GetStatus() == statusHeld {
		return own
	} else if isInUse(own) {
		return d.identifiedHolds[assignmentKey{key, style.id}]
	}
	assignments := d.previousAssignments[key]
	hasLeft := func(other *pb.Assignment) bool { return !other.GetIsAbsent() && !d.isScanned(other) }
	// If a used pair with the sketch has left its style in this scan, and the held one has not, the sketch in style is the used pair.
	isUsedPair := slices.ContainsFunc(assignments, func(other *pb.Assignment) bool { return isInUse(other) && hasLeft(other) })
	for index, hold := range slices.Backward(assignments) {
		if !isHoldAgainst(hold, style.id) || (!hasLeft(hold) && (isUsedPair || isSuperseded(assignments, index))) {
			continue
		}
		// A style that the sketch has entered after the hold began replaces the hold's origin.
		if last := d.findLastAssignment(key); slices.Index(assignments, last) < index {
			return hold
		} else if last != own {
			return last
		}
	}
	// An addition that still waits for a comparison has no hold of the policy yet. A shared style applies the policy itself.
	if d.state.holdsAdditions && !style.sharing.IsShared() && slices.ContainsFunc(assignments, func(other *pb.Assignment) bool {
		return other.GetIsAddition() && !hasEntered(other) && !other.GetIsReleased() && hasLeft(other) && d.getSharing(other.GetStyleId()).IsShared()
	}) {
		return &pb.Assignment{Status: statusHeld, Reason: pb.Reason_REASON_POLICY}
	}
	return nil
}

// isHoldAgainst reports whether assignment is a hold that an appearance of its sketch in styleID does not end.
func isHoldAgainst(assignment *pb.Assignment, styleID string) bool {
	return assignment.GetStatus() == statusHeld && assignment.GetOriginStyleId() != styleID
}

// isSuperseded reports whether the held pair of assignments[index] is gone, and its sketch has entered a style since.
func isSuperseded(assignments []*pb.Assignment, index int) bool {
	return assignments[index].GetIsAbsent() &&
		slices.ContainsFunc(assignments[index+1:], func(later *pb.Assignment) bool { return later.GetStatus() == statusAssigned })
}

// identifyHolds adds to identifiedHolds before the assignments of a decoded pair's content ID become those of its sketch. A private
// style takes a pair without its pixels, and a held one that was saved again has another content ID.
func (d *decider) identifyHolds(pair *Pair) {
	key := sketchKey(pair.SketchDigest)
	d.isNewlyDecoded[key] = d.isNewlyDecoded[key] || d.state.assignments[key] == nil
	for _, undecoded := range d.state.assignments[sketchKey(EncodeContentID(pair.ContentID))] {
		styleID := undecoded.GetStyleId()
		if !isInUse(undecoded) || isInUse(d.state.findAssignment(key, styleID)) {
			continue
		}
		for index, hold := range d.state.assignments[key] {
			if isHoldAgainst(hold, styleID) && !isSuperseded(d.state.assignments[key], index) && !undecoded.GetIsReleased() {
				d.identifiedHolds[assignmentKey{key, styleID}] = hold
			}
		}
	}
}

// listEditedLocations returns the locations of hold that are not in current and whose files await their decoding. The hold keeps them
// until then, because an edit takes the hold of its path.
func (d *decider) listEditedLocations(hold *pb.Assignment, current []*pb.Location) (locations []*pb.Location) {
	if hold.GetStatus() != statusHeld || slices.Equal(hold.GetLocations(), current) {
		return nil
	}
	for _, location := range hold.GetLocations() {
		present := d.getPathIndex().presentPairs[foldPath(location.GetPhotoPath())].pair
		if present != nil && !present.isDecoded() && findLocationAt(&pb.Assignment{Locations: current}, present.Path) == nil {
			locations = append(locations, location)
		}
	}
	return locations
}
