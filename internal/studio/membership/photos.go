package membership

// This file has the rules for a new photo beside a sketch that a shared style may use. Such a pair is judged like an unknown sketch,
// under a key of both images. Once it is admitted, it becomes a location of its sketch's assignment.

import (
	"crypto/sha256"
	"slices"

	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// findLocation returns the location of assignment that has the photo of pair, or nil. It tries the one at position first.
func findLocation(assignment *pb.Assignment, pair *Pair, position int) *pb.Location {
	locations := assignment.GetLocations()
	for offset := range locations {
		location := locations[(position+offset)%len(locations)]
		if id, digest := location.GetContentId(), location.GetPhotoDigest(); len(digest) > 0 && pair.PhotoDigest != "" {
			if string(digest) == pair.PhotoDigest {
				return location
			}
		} else if id != 0 && id == pair.ContentID {
			return location
		}
	}
	return nil
}

// addsPhoto reports whether next has a photo that previous lacks.
func addsPhoto(previous, next *pb.Assignment) bool {
	isDecoded := !slices.ContainsFunc(previous.GetLocations(), func(location *pb.Location) bool { return len(location.GetPhotoDigest()) == 0 })
	for position, location := range next.GetLocations() {
		if isDecoded && findLocation(previous, &Pair{ContentID: location.GetContentId(), PhotoDigest: string(location.GetPhotoDigest())}, position) == nil {
			return true
		}
	}
	return false
}

// computePhotoKey takes a decoded pair.
func computePhotoKey(pair *Pair) sketchKey {
	digest := sha256.Sum256([]byte(pair.SketchDigest + pair.PhotoDigest))
	return sketchKey(digest[:])
}

// isHeldPhoto reports whether the pair is held, or the one that was at its path.
func (d *decider) isHeldPhoto(style *scannedStyle, pair *Pair) bool {
	key := computePhotoKey(pair)
	return d.state.findAssignment(key, style.id).GetStatus() == statusHeld || d.findOpenHold(style, key) != nil ||
		d.getPathIndex().recordedPairs[foldPath(pair.Path)].GetStatus() == statusHeld
}

// splitByPhoto divides the pairs of a sketch into those that the sketch's verdict covers, and those that need their own. A private style
// takes any photo that is not held, and so do a style's first pairs, as in findRelatedPair.
func (d *decider) splitByPhoto(style *scannedStyle, sketch *scannedSketch, isKnown bool) (coveredIndexes, otherIndexes []int) {
	takesAnyPhoto := !style.sharing.IsShared() || (!style.hadSketch && !d.isAddition(style, sketch))
	own, last := d.state.findAssignment(sketch.key, style.id), d.findLastAssignment(sketch.key)
	for position, index := range sketch.pairIndexes {
		pair := &style.Pairs[index]
		hasPhoto := func(assignment *pb.Assignment) bool {
			return assignment.GetStatus() != statusWaiting && findLocation(assignment, pair, position) != nil
		}
		isMoved := func(origin *pb.Assignment) bool {
			return !isInUse(own) && (origin == last || d.isRemoved(origin)) && hasPhoto(origin)
		}
		if (isKnown && hasPhoto(own)) || (!isKnown && pair.PhotoDigest == sketch.PhotoDigest) ||
			((takesAnyPhoto || slices.ContainsFunc(d.state.assignments[sketch.key], isMoved)) && !d.isHeldPhoto(style, pair)) {
			coveredIndexes = append(coveredIndexes, index)
		} else {
			otherIndexes = append(otherIndexes, index)
		}
	}
	return coveredIndexes, otherIndexes
}

// decidePhotos records a sketch that its style may use, with those of its pairs that pass.
func (a *admission) decidePhotos(sketch *scannedSketch, isKnown bool) {
	style, own := a.style, a.state.findAssignment(sketch.key, a.style.id)
	coveredIndexes, otherIndexes := a.splitByPhoto(style, sketch, isKnown)
	var admittedIndexes []int
	for _, photo := range groupByPhoto(style, otherIndexes) {
		if a.decidePhoto(photo) {
			admittedIndexes = append(admittedIndexes, photo.pairIndexes...)
		}
	}
	if len(coveredIndexes) == 0 && len(admittedIndexes) == 0 {
		delete(style.sketchesByKey, sketch.key)
	} else if len(coveredIndexes) == 0 && isInUse(own) {
		a.recordAbsence(own) // The earlier photo is withdrawn even if the widening fails.
	}
	if len(coveredIndexes) > 0 && (isInUse(own) || len(admittedIndexes) == 0) {
		a.recordVerdict(style, &scannedSketch{sketch.key, &style.Pairs[coveredIndexes[0]], coveredIndexes}, Verdict{Outcome: Assigned})
	} else {
		admittedIndexes, coveredIndexes = append(admittedIndexes, coveredIndexes...), nil
	}
	if len(admittedIndexes) > 0 {
		admitted := &scannedSketch{sketch.key, &style.Pairs[admittedIndexes[0]], admittedIndexes}
		a.recordEntry(style, admitted, a.listLocations(style, sketch.key, slices.Sorted(slices.Values(append(coveredIndexes, admittedIndexes...)))))
	}
}

// groupByPhoto returns the decoded pairs of pairIndexes under the results of computePhotoKey.
func groupByPhoto(style *scannedStyle, pairIndexes []int) (photos []*scannedSketch) {
	photosByKey := map[sketchKey]*scannedSketch{}
	for _, index := range pairIndexes {
		pair := style.Pairs[index]
		if !pair.isDecoded() {
			continue
		}
		key := computePhotoKey(&pair)
		if photosByKey[key] == nil {
			pair.SketchDigest, pair.Signature = string(key), nil
			photosByKey[key] = &scannedSketch{key: key, Pair: &pair}
			photos = append(photos, photosByKey[key])
		}
		photosByKey[key].pairIndexes = append(photosByKey[key].pairIndexes, index)
	}
	return photos
}

// decidePhoto reports whether the pairs of photo are admitted, and otherwise records their verdict.
func (a *admission) decidePhoto(photo *scannedSketch) (isAdmitted bool) {
	verdict, isKnown := a.judgeKnownSketch(a.style, photo)
	if !isKnown {
		verdict = a.judgeSketch(photo)
	}
	if verdict.Outcome != Assigned {
		a.style.sketchesByKey[photo.key] = photo
		a.recordVerdict(a.style, photo, verdict)
	} else if a.state.findAssignment(photo.key, a.style.id) != nil {
		a.recordAssignment(a.selectEntryChange(a.style), &pb.Assignment{Sketch: []byte(photo.key), StyleId: a.style.id})
	}
	return verdict.Outcome == Assigned
}

// ListContentIDs returns, by the path of a photo, the content IDs of the pairs that are there or were there last.
func (s *State) ListContentIDs() map[string][]uint64 {
	contentIDs := map[string][]uint64{}
	for _, assignments := range s.assignments {
		for _, assignment := range assignments {
			for _, location := range assignment.GetLocations() {
				contentIDs[location.GetPhotoPath()] = append(contentIDs[location.GetPhotoPath()], location.GetContentId())
			}
		}
	}
	return contentIDs
}

// ListDecodedContent returns the set of the content IDs of the assigned pairs whose files were both decoded.
func (s *State) ListDecodedContent() map[uint64]bool {
	isDecoded := map[uint64]bool{}
	for key, assignments := range s.assignments {
		for _, assignment := range assignments {
			for _, location := range assignment.GetLocations() {
				if key.isDigest() && len(location.GetPhotoDigest()) > 0 {
					isDecoded[location.GetContentId()] = true
				}
			}
		}
	}
	return isDecoded
}
