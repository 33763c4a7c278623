package membership

// This file finds the hold of a pair that was edited and moved at once, so that neither its sketch nor its path identifies it.
// A shared style compares every new sketch with the held ones. A private style compares only with those that have just disappeared.

import (
	"maps"
	"slices"
	"time"

	"github.com/sketchmix/sketchmix/internal/dataset/resemblance"
	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// maxMoveDuration is the longest time between a held pair's disappearance and the appearance of its edit. Photos and sketches move separately.
const maxMoveDuration = time.Hour

// vanishedHolds indexes the holds whose sketch is not in its style.
type vanishedHolds struct {
	byPhoto map[string][]*pb.Assignment
	// signatures is parallel to holds.
	holds                     []*pb.Assignment
	signatures, allSignatures []resemblance.Signature
	// collection is nil until a pair needs it.
	collection *resemblance.Collection
}

func (d *decider) indexVanishedHolds() *vanishedHolds {
	index := &vanishedHolds{byPhoto: map[string][]*pb.Assignment{}}
	for _, key := range slices.Sorted(maps.Keys(d.previousAssignments)) {
		signature := d.state.signatures[key]
		if signature != nil {
			index.allSignatures = append(index.allSignatures, *signature)
		}
		for position, hold := range d.previousAssignments[key] {
			if hold.GetStatus() != statusHeld || d.isScanned(hold) || isSuperseded(d.previousAssignments[key], position) {
				continue
			}
			for _, location := range hold.GetLocations() {
				if digest := string(location.GetPhotoDigest()); digest != "" {
					index.byPhoto[digest] = append(index.byPhoto[digest], hold)
				}
			}
			if signature != nil {
				index.holds, index.signatures = append(index.holds, hold), append(index.signatures, *signature)
			}
		}
	}
	return index
}

// hasNewPixels reports whether own has taken a pair undecoded, whose sketch or photo this scan is the first to see. The sketch may come first.
func (d *decider) hasNewPixels(own *pb.Assignment, sketch *scannedSketch) bool {
	location := findLocation(own, sketch.Pair, 0)
	isNewPhoto := sketch.PhotoDigest != "" && location != nil && len(location.GetPhotoDigest()) == 0 && len(d.state.assignments[sketch.key]) == 1
	return !own.GetIsReleased() && (d.isNewlyDecoded[sketch.key] || isNewPhoto)
}

// findEditedHold returns the hold of a pair that has disappeared when sketch appeared in style, and has its photo or resembles it, or nil.
func (d *decider) findEditedHold(style *scannedStyle, sketch *scannedSketch) *pb.Assignment {
	if sketch.SketchDigest == "" || d.isFirstScan {
		return nil
	}
	appearanceTime := d.scan.Time
	if own := d.state.findAssignment(sketch.key, style.id); isInUse(own) {
		appearanceTime = time.Unix(0, own.GetChangeTimeNs())
	}
	isCandidate := func(hold *pb.Assignment) bool {
		disappearanceTime := d.scan.Time
		if hold.GetIsAbsent() {
			disappearanceTime = time.Unix(0, hold.GetChangeTimeNs())
		}
		return isHoldAgainst(hold, style.id) && appearanceTime.Sub(disappearanceTime).Abs() <= maxMoveDuration
	}
	index := d.getVanishedHolds()
	if position := slices.IndexFunc(index.byPhoto[sketch.PhotoDigest], isCandidate); position >= 0 {
		return index.byPhoto[sketch.PhotoDigest][position]
	}
	if sketch.Signature == nil || !slices.ContainsFunc(index.holds, isCandidate) {
		return nil
	}
	if index.collection == nil {
		index.collection = resemblance.NewCollection(index.signatures)
	}
	if position, _ := index.collection.FindOriginal(sketch.Signature, nil, index.allSignatures); position >= 0 && isCandidate(index.holds[position]) {
		return index.holds[position]
	}
	return nil
}
