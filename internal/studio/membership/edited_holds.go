package membership

// This file finds the hold of a pair that was edited, and moved or copied, so that neither its sketch nor its path identifies it.
// A shared style compares every new sketch with all less shared ones. A private style compares only with the held ones.

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/dataset/resemblance"
	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// maxMoveDuration is the longest time between a held pair's disappearance and the appearance of its edit. Photos and sketches move separately.
const maxMoveDuration = time.Hour

// holdIndex indexes the holds against one style.
type holdIndex struct {
	byPhoto map[string][]*pb.Assignment
	// signatures is parallel to holds.
	holds                     []*pb.Assignment
	signatures, allSignatures []resemblance.Signature
	// ownPhotos and ownSignatures are those of the pairs that the style used before the scan, and that an earlier one has compared with the holds.
	ownPhotos     map[string]bool
	ownSignatures []resemblance.Signature

	getCollection, getOwnCollection func() *resemblance.Collection
}

func (d *decider) indexHolds(style *scannedStyle) *holdIndex {
	index := &holdIndex{byPhoto: map[string][]*pb.Assignment{}, ownPhotos: map[string]bool{}}
	for _, key := range slices.Sorted(maps.Keys(d.previousAssignments)) {
		signature := d.state.signatures[key]
		if signature != nil {
			index.allSignatures = append(index.allSignatures, *signature)
		}
		if own := d.initialState.findAssignment(key, style.id); isInUse(own) && hasBeenCompared(own) {
			index.addOwnPair(own, signature)
		}
		for position, assignment := range d.previousAssignments[key] {
			if isHoldAgainst(assignment, style.id) && !isSuperseded(d.previousAssignments[key], position) {
				index.addHold(assignment, signature)
			}
		}
	}
	index.getCollection = sync.OnceValue(func() *resemblance.Collection { return resemblance.NewCollection(index.signatures) })
	index.getOwnCollection = sync.OnceValue(func() *resemblance.Collection { return resemblance.NewCollection(index.ownSignatures) })
	return index
}

// hasBeenCompared reports whether the recorded photos of own may exempt other pairs from a hold. findEditedHold waits for the sketch.
func hasBeenCompared(own *pb.Assignment) bool {
	return sketchKey(own.GetSketch()).isDigest() || own.GetIsReleased()
}

func (x *holdIndex) addOwnPair(own *pb.Assignment, signature *resemblance.Signature) {
	for _, location := range own.GetLocations() {
		x.ownPhotos[string(location.GetPhotoDigest())] = true
	}
	if signature != nil {
		x.ownSignatures = append(x.ownSignatures, *signature)
	}
}

func (x *holdIndex) addHold(hold *pb.Assignment, signature *resemblance.Signature) {
	for _, location := range hold.GetLocations() {
		if digest := string(location.GetPhotoDigest()); digest != "" {
			x.byPhoto[digest] = append(x.byPhoto[digest], hold)
		}
	}
	if signature != nil {
		x.holds, x.signatures = append(x.holds, hold), append(x.signatures, *signature)
	}
}

// findHoldOfNewPixels is findEditedHold for the pairs that own has taken undecoded. It compares a pair in the scan that first records its
// sketch, and in the one that first records its photo under that sketch, whichever file of whichever copy is decoded first.
func (d *decider) findHoldOfNewPixels(style *scannedStyle, own *pb.Assignment, sketch *scannedSketch) *pb.Assignment {
	for position, index := range sketch.pairIndexes {
		location := findLocation(own, &style.Pairs[index], position)
		photoDigest := cmp.Or(style.Pairs[index].PhotoDigest, string(location.GetPhotoDigest()))
		isNewPhoto := location != nil && photoDigest != "" && !slices.ContainsFunc(d.initialState.assignments[sketch.key], func(other *pb.Assignment) bool {
			return other.GetIsReleased() || (other.GetStatus() == statusAssigned && findLocation(other, &Pair{PhotoDigest: photoDigest}, position) != nil)
		})
		if !own.GetIsReleased() && (isNewPhoto || d.isNewlyDecoded[sketch.key]) {
			if hold := d.findEditedHold(style, sketch.key, photoDigest); hold != nil {
				return hold
			}
		}
	}
	return nil
}

// findEditedHold returns the hold of a pair of which the one with key and photoDigest may be an edit, or nil. photoDigest may be "".
func (d *decider) findEditedHold(style *scannedStyle, key sketchKey, photoDigest string) *pb.Assignment {
	if !key.isDigest() || d.isFirstScan {
		return nil
	}
	if style.holdIndex == nil {
		style.holdIndex = d.indexHolds(style)
	}
	index, appearanceTime := style.holdIndex, d.scan.Time
	for _, other := range d.state.assignments[key] {
		if changeTime := time.Unix(0, other.GetChangeTimeNs()); isInUse(other) && changeTime.Before(appearanceTime) {
			appearanceTime = changeTime
		}
	}
	isMoved := func(hold *pb.Assignment) bool {
		disappearanceTime := d.scan.Time
		if hold.GetIsAbsent() {
			disappearanceTime = time.Unix(0, hold.GetChangeTimeNs())
		}
		return !d.isScanned(hold) && appearanceTime.Sub(disappearanceTime).Abs() <= maxMoveDuration
	}
	// Designers often draw the same garments, so a photo holds no pair that precedes the hold, or follows the held pair's deletion.
	for _, hold := range index.byPhoto[photoDigest] {
		if isMoved(hold) || (!hold.GetIsAbsent() && hold.GetChangeTimeNs() < appearanceTime.UnixNano() && !index.ownPhotos[photoDigest]) {
			return hold
		}
	}
	signature := d.state.signatures[key]
	if signature == nil || len(index.holds) == 0 {
		return nil
	}
	position, _ := index.getCollection().FindOriginal(signature, nil, index.allSignatures)
	if position < 0 {
		return nil
	} else if isMoved(index.holds[position]) {
		return index.holds[position]
	}
	// The edit of a released copy still resembles the held sketch.
	if ownPosition, _ := index.getOwnCollection().FindOriginal(signature, nil, index.allSignatures); ownPosition >= 0 {
		return nil
	}
	return index.holds[position]
}
