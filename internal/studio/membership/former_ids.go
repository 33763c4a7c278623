package membership

// This file moves the log's entries from a pair's former IDs to its content ID, so that every other rule compares only that.

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// indexFormerIDs returns the pairs by each former ID that the log has and that is no pair's content ID.
func (d *decider) indexFormerIDs() map[uint64][]*Pair {
	isReplaceable := map[uint64]bool{}
	for _, assignments := range d.state.assignments {
		for _, assignment := range assignments {
			for _, location := range assignment.GetLocations() {
				isReplaceable[location.GetContentId()] = true
			}
		}
	}
	for _, style := range d.scan.Styles {
		for index := range style.Pairs {
			delete(isReplaceable, style.Pairs[index].ContentID)
		}
	}
	pairsByFormerID := map[uint64][]*Pair{}
	for _, style := range d.scan.Styles {
		for index := range style.Pairs {
			for _, id := range style.Pairs[index].FormerIDs {
				if id != 0 && isReplaceable[id] {
					pairsByFormerID[id] = append(pairsByFormerID[id], &style.Pairs[index])
				}
			}
		}
	}
	return pairsByFormerID
}

// selectPair returns the pair that is at the path of location, or else the first one. Several pairs can have one former ID.
func selectPair(pairs []*Pair, location *pb.Location) *Pair {
	return pairs[max(0, slices.IndexFunc(pairs, func(pair *Pair) bool { return pair.Path == location.GetPhotoPath() }))]
}

// replaceFormerIDs precedes all other assignments of the decision, and follows the sketches, as Builder.Apply does.
func (d *decider) replaceFormerIDs() {
	pairsByFormerID := d.indexFormerIDs()
	if len(pairsByFormerID) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(pairsByFormerID)) {
		if assignments := d.state.assignments[sketchKey(EncodeContentID(id))]; assignments != nil {
			pair := selectPair(pairsByFormerID[id], append(slices.Clip(assignments[0].GetLocations()), nil)[0])
			sketch := &pb.Sketch{Digest: EncodeContentID(pair.ContentID), ContentIds: []uint64{id}}
			if pair.SketchDigest != "" {
				sketch.Digest = []byte(pair.SketchDigest)
			}
			d.decision.Restriction.Sketches = append(d.decision.Restriction.Sketches, sketch)
			d.builder.putSketch(sketch)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(d.state.assignments)) {
		for _, previous := range d.state.assignments[key] {
			// A former ID does not show that a pair has returned, and the pixels will.
			if previous.GetIsAbsent() && key.isDigest() {
				continue
			}
			next := previous
			for index, location := range previous.GetLocations() {
				pairs := pairsByFormerID[location.GetContentId()]
				if pairs == nil || hasOtherPixels(selectPair(pairs, location), key, location) {
					continue
				}
				if next == previous {
					next = proto.CloneOf(previous)
				}
				next.Locations[index].ContentId = selectPair(pairs, location).ContentID
			}
			if next != previous {
				d.decision.Restriction.Assignments = append(d.decision.Restriction.Assignments, next)
				d.builder.putAssignment(next)
			}
		}
	}
}

// hasOtherPixels reports whether the decoding of pair has shown that it is not the one at location, whose assignment has key.
func hasOtherPixels(pair *Pair, key sketchKey, location *pb.Location) bool {
	return pair.isDecoded() && key.isDigest() && len(location.GetPhotoDigest()) > 0 &&
		(string(location.GetPhotoDigest()) != pair.PhotoDigest || (key != sketchKey(pair.SketchDigest) && key != computePhotoKey(pair)))
}
