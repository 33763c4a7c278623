package membership

// This file finds the hold of a pair that was edited, and moved or copied, so that neither its sketch nor its path identifies it.
// A shared style compares every new sketch with all less shared ones. A private style compares only with the held ones.

import (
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
	// ownPhotos and ownSignatures are those of the decoded pairs that the style used before the scan.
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
		for position, assignment := range d.previousAssignments[key] {
			if assignment.GetStyleId() == style.id && isInUse(assignment) && !d.isNewlyDecoded[key] {
				index.addOwnPair(assignment, signature)
			} else if isHoldAgainst(assignment, style.id) && !isSuperseded(d.previousAssignments[key], position) {
				index.addHold(assignment, signature)
			}
		}
	}
	index.getCollection = sync.OnceValue(func() *resemblance.Collection { return resemblance.NewCollection(index.signatures) })
	index.getOwnCollection = sync.OnceValue(func() *resemblance.Collection { return resemblance.NewCollection(index.ownSignatures) })
	return index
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

// hasNewPixels reports whether own has taken a pair undecoded, whose sketch or photo this scan is the first to see. The sketch may come first.
func (d *decider) hasNewPixels(own *pb.Assignment, sketch *scannedSketch) bool {
	location := findLocation(own, sketch.Pair, 0)
	isNewPhoto := sketch.PhotoDigest != "" && location != nil && len(location.GetPhotoDigest()) == 0 && len(d.state.assignments[sketch.key]) == 1
	return !own.GetIsReleased() && (d.isNewlyDecoded[sketch.key] || isNewPhoto)
}

// findEditedHold returns the hold of a pair of which sketch may be an edit, or nil.
func (d *decider) findEditedHold(style *scannedStyle, sketch *scannedSketch) *pb.Assignment {
	if sketch.SketchDigest == "" || d.isFirstScan {
		return nil
	}
	if style.holdIndex == nil {
		style.holdIndex = d.indexHolds(style)
	}
	index, appearanceTime := style.holdIndex, d.scan.Time
	if own := d.state.findAssignment(sketch.key, style.id); isInUse(own) {
		appearanceTime = time.Unix(0, own.GetChangeTimeNs())
	}
	isMoved := func(hold *pb.Assignment) bool {
		disappearanceTime := d.scan.Time
		if hold.GetIsAbsent() {
			disappearanceTime = time.Unix(0, hold.GetChangeTimeNs())
		}
		return !d.isScanned(hold) && appearanceTime.Sub(disappearanceTime).Abs() <= maxMoveDuration
	}
	// Designers often draw the same garments, so a photo holds no pair that precedes the hold, or follows the held pair's deletion.
	for _, hold := range index.byPhoto[sketch.PhotoDigest] {
		if isMoved(hold) || (!hold.GetIsAbsent() && hold.GetChangeTimeNs() < appearanceTime.UnixNano() && !index.ownPhotos[sketch.PhotoDigest]) {
			return hold
		}
	}
	if sketch.Signature == nil || len(index.holds) == 0 {
		return nil
	}
	position, _ := index.getCollection().FindOriginal(sketch.Signature, nil, index.allSignatures)
	if position < 0 {
		return nil
	} else if isMoved(index.holds[position]) {
		return index.holds[position]
	}
	// The edit of a released copy still resembles the held sketch.
	if ownPosition, _ := index.getOwnCollection().FindOriginal(sketch.Signature, nil, index.allSignatures); ownPosition >= 0 {
		return nil
	}
	return index.holds[position]
}
