package membership

import (
	"maps"
	"path"
	"slices"
	"time"

	"github.com/sketchmix/sketchmix/internal/dataset/resemblance"
	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// evidence indexes the sketches that may not enter one style. Each value is the hold of a pair that is related to such a sketch.
type evidence struct {
	byDigest, vanishedByName map[string]Verdict
	collections              []*collection
	// undecodedOrigin is the zero value unless a sketch of another style has recently disappeared before its decoding. Any new one may be
	// its copy, and a deleted sketch is held wherever it appears.
	undecodedOrigin Verdict
	// acceptedSignatures are those of the style's own sketches.
	acceptedSignatures, allSignatures []resemblance.Signature
}

// collection holds the signatures from one other style. holds is parallel to them.
type collection struct {
	*resemblance.Collection
	signatures []resemblance.Signature
	holds      []Verdict
}

func (v Verdict) withReason(reason pb.Reason) Verdict {
	v.Reason = reason
	return v
}

func (a *admission) collectEvidence() *evidence {
	e := &evidence{byDigest: map[string]Verdict{}, vanishedByName: map[string]Verdict{}}
	collections, ownPhotos := map[string]*collection{}, map[string]bool{}
	for _, key := range slices.Sorted(maps.Keys(a.state.assignments)) {
		signature, assignments := a.state.signatures[key], a.state.assignments[key]
		if signature != nil {
			e.allSignatures = append(e.allSignatures, *signature)
		}
		if own := a.state.findAssignment(key, a.style.id); isInUse(own) {
			for _, location := range own.GetLocations() {
				if hasBeenCompared(own) {
					ownPhotos[string(location.GetPhotoDigest())] = true
				}
			}
			if signature != nil {
				e.acceptedSignatures = append(e.acceptedSignatures, *signature)
			}
			for _, other := range assignments { // A less shared copy of the sketch may have another photo.
				for _, location := range other.GetLocations() {
					if a.style.sharing.IsWiderThan(a.getSharing(other.GetStyleId())) && !a.isRemoved(other) {
						e.byDigest[string(location.GetPhotoDigest())] = newVerdict(Held, 0, other.GetStyleId(), location.GetPhotoPath())
					}
				}
			}
			continue
		}
		origin := a.findNarrowerOrigin(a.style, key)
		if origin == nil {
			a.indexUndecodedDeletion(e, key)
			continue
		}
		hold := newHold(origin)
		for _, location := range origin.GetLocations() {
			hold.RelatedPath = location.GetPhotoPath()
			e.byDigest[string(key)], e.byDigest[string(location.GetPhotoDigest())] = hold, hold
			if location.GetContentId() == 0 {
				continue // A candidate's path may be that of the other side.
			}
			if name := foldPath(hold.RelatedPath); a.getPathIndex().presentPairs[name].pair == nil && !slices.ContainsFunc(assignments, a.isScanned) &&
				(!origin.GetIsAbsent() || a.isRecent(origin)) {
				if e.vanishedByName[path.Base(name)] = hold; !key.isDigest() {
					e.undecodedOrigin = hold.withReason(pb.Reason_REASON_UNDECODED_ORIGIN)
				}
			}
		}
		if signature == nil {
			continue
		}
		if collections[hold.OtherStyleID] == nil {
			collections[hold.OtherStyleID] = &collection{}
			e.collections = append(e.collections, collections[hold.OtherStyleID])
		}
		target := collections[hold.OtherStyleID]
		target.signatures, target.holds = append(target.signatures, *signature), append(target.holds, hold)
	}
	maps.DeleteFunc(e.byDigest, func(digest string, _ Verdict) bool { return ownPhotos[digest] })
	for _, target := range e.collections {
		target.Collection = resemblance.NewCollection(target.signatures)
	}
	return e
}

func (a *admission) isRecent(assignment *pb.Assignment) bool {
	return a.scan.Time.Sub(time.Unix(0, assignment.GetChangeTimeNs())) < fileNameRetention
}

// indexUndecodedDeletion sets e.undecodedOrigin if the sketch of key was deleted from a style that is as widely shared.
func (a *admission) indexUndecodedDeletion(e *evidence, key sketchKey) {
	assignments := a.state.assignments[key]
	if key.isDigest() || slices.ContainsFunc(assignments, a.isScanned) {
		return
	}
	if last := assignments[len(assignments)-1]; last.GetStyleId() != a.style.id && last.GetIsAbsent() && a.isRecent(last) && !a.isRemoved(last) {
		for _, location := range last.GetLocations() {
			name := foldPath(location.GetPhotoPath())
			if a.getPathIndex().presentPairs[name].pair == nil {
				e.undecodedOrigin = newVerdict(Held, pb.Reason_REASON_UNDECODED_ORIGIN, last.GetStyleId(), location.GetPhotoPath())
			}
		}
	}
}

// findRelatedPair returns the hold of a pair that has the photo of an indexed one, or resembles it. A studio's designers often draw the
// same garments, so a common photo holds only an addition, and none of a style's first pairs.
func (e *evidence) findRelatedPair(pair *Pair, isAddition bool) (hold Verdict, isFound bool) {
	if hold, isFound = e.byDigest[pair.SketchDigest]; isFound { // The other pair's sides are exchanged or undeclared.
		return hold.withReason(pb.Reason_REASON_RESEMBLANCE), true
	}
	photoHold, hasPhoto := e.byDigest[pair.PhotoDigest]
	if hasPhoto && isAddition {
		return photoHold.withReason(pb.Reason_REASON_SAME_PHOTO), true
	}
	if pair.Signature == nil {
		return Verdict{}, false
	}
	for _, candidates := range e.collections {
		// Two tracings of one photo resemble each other like an edit.
		if index, isCopy := candidates.FindOriginal(pair.Signature, e.acceptedSignatures, e.allSignatures); isCopy || (index >= 0 && !hasPhoto) {
			return candidates.holds[index].withReason(pb.Reason_REASON_RESEMBLANCE), true
		}
	}
	return Verdict{}, false
}
