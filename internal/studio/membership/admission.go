package membership

// This file has the rules for a sketch that no style has had.

import (
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/sketchmix/sketchmix/internal/resemblance"
	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

const (
	// NewDirectoryDelay is the time in which the owner can object to a new subdirectory of a shared style. It applies only in a studio
	// that defines a less shared style by its subdirectories.
	NewDirectoryDelay = time.Hour
	// fileNameRetention is how long the name of a pair that has disappeared holds others. Cameras and scanners reuse names.
	fileNameRetention = 7 * 24 * time.Hour
)

// admission judges the unknown sketches of one style.
type admission struct {
	*decider
	style *scannedStyle
	// hasAssignedPair is the set of directories in which the style has ever had one.
	hasAssignedPair map[string]bool
	// movedHolds has, by directory, the verdict of a held sketch that has left its style.
	movedHolds map[string]Verdict
	// blocker is the reason for which no sketch can be judged yet, or the zero value.
	blocker Verdict
	// delaysNewDirectories is set if a definition is less widely shared than the style.
	delaysNewDirectories bool
	getEvidence          func() *evidence
}

// newAdmission follows the verdicts of the style's known sketches.
func newAdmission(d *decider, style *scannedStyle) *admission {
	verdicts := d.decision.Verdicts[style.Name]
	a := &admission{decider: d, style: style, hasAssignedPair: map[string]bool{}, movedHolds: map[string]Verdict{}}
	a.blocker, a.getEvidence = a.findBlocker(), sync.OnceValue(a.collectEvidence)
	for _, other := range d.stylesByID {
		a.delaysNewDirectories = a.delaysNewDirectories || (other.IsDefinition && style.sharing.IsWiderThan(other.sharing))
	}
	for key := range d.state.assignments {
		if assignment := d.state.findAssignment(key, style.id); hasEntered(assignment) {
			for _, location := range assignment.GetLocations() {
				a.hasAssignedPair[path.Dir(location.GetPhotoPath())] = true
			}
		}
	}
	for _, sketch := range style.sketches {
		if verdict, last := verdicts[sketch.pairIndexes[0]], d.findLastAssignment(sketch.key); verdict.Outcome == Held && last != nil && !d.isScanned(last) {
			a.movedHolds[path.Dir(sketch.Path)] = newVerdict(Held, pb.Reason_REASON_HELD_DIRECTORY, verdict.OtherStyleID, sketch.Path)
		}
	}
	return a
}

// judgeSketch applies the first rule that matches.
func (a *admission) judgeSketch(sketch *scannedSketch) Verdict {
	switch {
	case !a.style.sharing.IsShared():
	case !sketch.isDecoded():
		return Verdict{Reason: pb.Reason_REASON_NOT_DECODED, IsDeferred: a.canDefer(sketch)}
	case a.blocker.Reason != pb.Reason_REASON_UNSPECIFIED:
		return a.blocker
	default:
		if hold, isFound := a.getEvidence().findRelatedPair(sketch.Pair, a.isAddition(sketch)); isFound {
			return hold
		}
		if origin := a.getEvidence().undecodedOrigin; origin.Outcome == Held && !a.isDeferred(a.style, sketch) && !a.isCommanded(sketch) {
			return origin
		}
	}
	return a.judgePath(sketch)
}

// isCommanded reports whether the owner has released the sketch, or returns it by removing a style.
func (a *admission) isCommanded(sketch *scannedSketch) bool {
	return a.state.findAssignment(sketch.key, a.style.id).GetIsReleased() || a.isReleased(a.style, sketch) ||
		slices.ContainsFunc(a.state.assignments[sketch.key], a.isRemoved)
}

// isAddition is false for the style's first pairs, whenever they are decoded.
func (a *admission) isAddition(sketch *scannedSketch) bool {
	return a.style.hadSketch && !a.isDeferred(a.style, sketch)
}

// canDefer reports whether a later verdict on an undecoded sketch, as one of the first pairs, is at least as strict as the present one
// would be. For an addition, that requires that no photo or sketch exists which could hold it.
func (a *admission) canDefer(sketch *scannedSketch) bool {
	return !a.style.mayBeReplaced && (!a.style.hadSketch || (a.blocker == Verdict{} && len(a.getEvidence().byDigest) == 0)) &&
		a.getEvidence().undecodedOrigin.Outcome != Held &&
		a.getPathIndex().recordedPairs[foldPath(sketch.Path)] == nil && a.judgePath(sketch).Outcome == Assigned
}

// judgePath applies the rules that need no pixels.
func (a *admission) judgePath(sketch *scannedSketch) Verdict {
	directory := path.Dir(sketch.Path)
	if edited := a.getPathIndex().recordedPairs[foldPath(sketch.Path)]; edited != nil {
		if verdict, isKnown := a.judgeKnownSketch(a.style, &scannedSketch{sketchKey(edited.GetSketch()), sketch.Pair, nil}); isKnown {
			return verdict
		}
	}
	if hold, isFound := a.movedHolds[directory]; isFound && !a.hasAssignedPair[directory] {
		return hold
	}
	if a.style.sharing.IsShared() {
		return a.judgeAddition(sketch)
	}
	return Verdict{Outcome: Assigned}
}

// judgeAddition judges a new drawing at a new path of a shared style.
func (a *admission) judgeAddition(sketch *scannedSketch) Verdict {
	if vanished, isFound := a.getEvidence().vanishedByName[path.Base(foldPath(sketch.Path))]; isFound {
		return vanished.withReason(pb.Reason_REASON_SAME_FILE_NAME)
	}
	own := a.state.findAssignment(sketch.key, a.style.id)
	if a.isCommanded(sketch) {
		return Verdict{Outcome: Assigned}
	}
	for _, name := range a.style.UnmatchedInnerStyles {
		if styleID := a.state.findStyleID(name); a.style.sharing.IsWiderThan(a.getSharing(styleID)) {
			return Verdict{Reason: pb.Reason_REASON_UNMATCHED_LINE, OtherStyleID: styleID}
		}
	}
	hasWaited := own != nil && !own.GetIsAbsent() && a.scan.Time.Sub(time.Unix(0, own.GetChangeTimeNs())).Abs() >= NewDirectoryDelay
	switch {
	case a.isAddition(sketch) && a.state.holdsAdditions:
		return Verdict{Outcome: Held, Reason: pb.Reason_REASON_POLICY}
	case a.isAddition(sketch) && a.delaysNewDirectories && !a.hasAssignedPair[path.Dir(sketch.Path)] && !hasWaited:
		return Verdict{Reason: pb.Reason_REASON_NEW_DIRECTORY}
	}
	return Verdict{Outcome: Assigned}
}

// findBlocker looks for a less shared sketch with which a new one cannot be compared yet.
func (a *admission) findBlocker() Verdict {
	if a.style.mayBeReplaced || (!a.style.hadSketch && a.style.isSamplePending()) {
		return Verdict{Reason: pb.Reason_REASON_NOT_DECODED}
	}
	for _, styleID := range slices.Sorted(maps.Keys(a.stylesByID)) {
		other := a.stylesByID[styleID]
		if !a.style.sharing.IsWiderThan(other.sharing) {
			continue
		}
		if other.UnreadableDirectory != "" {
			return newVerdict(Waiting, pb.Reason_REASON_UNREADABLE_STYLE, styleID, other.UnreadableDirectory)
		}
		for index := range other.Pairs {
			pair := &other.Pairs[index]
			switch {
			case pair.SketchDigest != "" || a.hasDecodedVersion(pair):
			case pair.IsUnreadable:
				return newVerdict(Waiting, pb.Reason_REASON_UNREADABLE_STYLE, styleID, pair.Path)
			case pair.IsPending:
				return newVerdict(Waiting, pb.Reason_REASON_UNDECODED_STYLE, styleID, pair.Path)
			}
		}
	}
	return Verdict{}
}

// isSamplePending reports whether the style's first pairs, which enter together, have yet to be decoded.
func (s *Style) isSamplePending() bool {
	pendingCount := 0
	for index := range s.Pairs {
		if s.Pairs[index].IsPending {
			pendingCount++
		}
	}
	return pendingCount > 0 && (s.SamplePairCount == 0 || len(s.Pairs)-pendingCount < s.SamplePairCount)
}

// hasDecodedVersion reports whether the log has the digest of the sketch of a pair that is renamed, touched or unreadable.
func (d *decider) hasDecodedVersion(pair *Pair) bool {
	if pair.ContentID == 0 {
		return sketchKey(d.getPathIndex().recordedPairs[foldPath(pair.Path)].GetSketch()).isDigest()
	}
	return d.keysByContentID[pair.ContentID].isDigest()
}

// pathIndex is by the result of foldPath.
type pathIndex struct {
	presentPairs map[string]presentPair
	// recordedPairs has the assigned or held sketch that was at a path last.
	recordedPairs map[string]*pb.Assignment
}

type presentPair struct {
	pair    *Pair
	styleID string
}

func (d *decider) getPathIndex() *pathIndex {
	if d.pathIndex != nil {
		return d.pathIndex
	}
	d.pathIndex = &pathIndex{map[string]presentPair{}, map[string]*pb.Assignment{}}
	for styleID, style := range d.stylesByID {
		for index := range style.Pairs {
			d.pathIndex.presentPairs[foldPath(style.Pairs[index].Path)] = presentPair{&style.Pairs[index], styleID}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(d.state.assignments)) {
		for _, assignment := range d.state.assignments[key] {
			for _, location := range assignment.GetLocations() {
				name := foldPath(location.GetPhotoPath())
				other := d.pathIndex.recordedPairs[name]
				isLater := other == nil || (other.GetIsAbsent() && (!assignment.GetIsAbsent() || assignment.GetChangeTimeNs() >= other.GetChangeTimeNs()))
				if isLater && assignment.GetStatus() != statusWaiting {
					d.pathIndex.recordedPairs[name] = assignment
				}
			}
		}
	}
	return d.pathIndex
}

// evidence indexes the sketches that may not enter one style. Each value is the hold of a pair that is related to such a sketch.
type evidence struct {
	byDigest, vanishedByName map[string]Verdict
	collections              []*collection
	// undecodedOrigin is the zero value unless such a sketch has recently disappeared before its decoding. Any new one may be its copy.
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
				ownPhotos[string(location.GetPhotoDigest())] = true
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
				(!origin.GetIsAbsent() || a.scan.Time.Sub(time.Unix(0, origin.GetChangeTimeNs())) < fileNameRetention) {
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
