package membership

// This file has the rules for a sketch that no style has had.

import (
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

const (
	// NewDirectoryDelay is the time in which the owner can object to a new subdirectory of a shared style. It applies only in a studio
	// that defines a less shared style by its subdirectories.
	NewDirectoryDelay = time.Hour
	// fileNameRetention is how long the name of a pair that has disappeared holds others. Cameras and scanners reuse names.
	fileNameRetention = 7 * 24 * time.Hour
	// minCopyCount is the number of resembling sketches from which a directory is judged as a whole.
	minCopyCount = 4
)

// admission judges the unknown sketches of one style.
type admission struct {
	*decider
	style       *scannedStyle
	directories *directoryIndex
	// blocker is the reason for which no sketch can be judged yet, or the zero value.
	blocker Verdict
	// delaysNewDirectories is set if a definition is less widely shared than the style.
	delaysNewDirectories bool
	getEvidence          func() *evidence
}

// newAdmission follows the verdicts of the style's known sketches.
func newAdmission(d *decider, style *scannedStyle) *admission {
	a := &admission{decider: d, style: style, directories: d.indexDirectories(style)}
	a.blocker, a.getEvidence = a.findBlocker(), sync.OnceValue(a.collectEvidence)
	for _, other := range d.stylesByID {
		a.delaysNewDirectories = a.delaysNewDirectories || (other.IsDefinition && style.sharing.IsWiderThan(other.sharing))
	}
	return a
}

// judgeSketches returns a verdict for each of sketches. Resemblance misses some edits, so a directory in which it holds most sketches
// holds its other new pairs too.
func (a *admission) judgeSketches(sketches []*scannedSketch) (verdicts []Verdict) {
	verdictsByPair := slices.Clone(a.decision.Verdicts[a.style.Name])
	for index, sketch := range sketches {
		verdicts = append(verdicts, a.judgeSketch(sketch))
		verdictsByPair[sketch.pairIndexes[0]] = verdicts[index]
	}
	copyHolds, otherCounts := map[string][]Verdict{}, map[string]int{}
	for _, sketch := range a.style.sketches {
		verdict, directory := verdictsByPair[sketch.pairIndexes[0]], foldDirectory(sketch.Path)
		if verdict.Reason == pb.Reason_REASON_RESEMBLANCE {
			copyHolds[directory] = append(copyHolds[directory], newVerdict(Held, pb.Reason_REASON_HELD_DIRECTORY, verdict.OtherStyleID, sketch.Path))
		} else if verdict.Outcome >= Admitted {
			otherCounts[directory]++
		}
	}
	for index, sketch := range sketches {
		holds := copyHolds[foldDirectory(sketch.Path)]
		if len(holds) >= minCopyCount && len(holds) > otherCounts[foldDirectory(sketch.Path)] && verdicts[index].Outcome == Assigned &&
			a.style.sharing.IsShared() && !a.isCommanded(sketch) {
			verdicts[index] = holds[0]
		}
	}
	return verdicts
}

// judgeSketch applies the first rule that matches.
func (a *admission) judgeSketch(sketch *scannedSketch) Verdict {
	switch {
	case !a.style.sharing.IsShared():
		if hold := a.findEditedHold(a.style, sketch.key, sketch.PhotoDigest); hold != nil {
			return newHold(hold)
		}
	case !sketch.isDecoded():
		return Verdict{Reason: pb.Reason_REASON_NOT_DECODED, IsDeferred: a.canDefer(sketch)}
	case a.blocker.Reason != pb.Reason_REASON_UNSPECIFIED:
		return a.blocker
	default:
		if hold, isFound := a.getEvidence().findRelatedPair(sketch.Pair, a.isAddition(a.style, sketch)); isFound {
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

// canDefer reports whether a later verdict on an undecoded sketch, as one of the first pairs, is at least as strict as the present one
// would be. For an addition, that requires that no photo or sketch exists which could hold it.
func (a *admission) canDefer(sketch *scannedSketch) bool {
	return !a.style.mayBeReplaced && (!a.isAddition(a.style, sketch) || (a.blocker == Verdict{} && len(a.getEvidence().byDigest) == 0)) &&
		a.getEvidence().undecodedOrigin.Outcome != Held &&
		a.getPathIndex().recordedPairs[foldPath(sketch.Path)] == nil && a.judgePath(sketch).Outcome == Assigned
}

// judgePath applies the rules that need no pixels.
func (a *admission) judgePath(sketch *scannedSketch) Verdict {
	if edited := a.getPathIndex().recordedPairs[foldPath(sketch.Path)]; edited != nil {
		verdict, isKnown := a.judgeKnownSketch(a.style, &scannedSketch{sketchKey(edited.GetSketch()), sketch.Pair, nil})
		if isKnown && (verdict.Outcome == Held || !a.wasPathEmpty(edited, sketch)) {
			return verdict
		}
	}
	if hold, isFound := a.directories.findHold(foldDirectory(sketch.Path), a.isAddition(a.style, sketch)); isFound {
		return hold
	}
	if a.style.sharing.IsShared() {
		return a.judgeAddition(sketch)
	}
	return Verdict{Outcome: Assigned}
}

// wasPathEmpty reports whether a scan has found no pair at the path of sketch since edited was there.
func (a *admission) wasPathEmpty(edited *pb.Assignment, sketch *scannedSketch) bool {
	own := a.state.findAssignment(sketch.key, a.style.id)
	return edited.GetIsAbsent() && (findLocationAt(own, sketch.Path) == nil || own.GetIsAbsent() || own.GetChangeTimeNs() > edited.GetChangeTimeNs())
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
	case a.isAddition(a.style, sketch) && a.state.holdsAdditions:
		return Verdict{Outcome: Held, Reason: pb.Reason_REASON_POLICY}
	case a.isAddition(a.style, sketch) && a.delaysNewDirectories && !a.directories.isAccepted[foldDirectory(sketch.Path)] && !hasWaited:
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
			case pair.SketchDigest != "" || (a.hasDecodedVersion(pair) && !a.mayGetSignature(pair)):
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

// mayGetSignature reports whether a pair awaits a decoding, and the log has no signature of its sketch. Release 2f407166 computed none for
// a small model.
func (d *decider) mayGetSignature(pair *Pair) bool {
	return pair.IsPending && !pair.IsUnreadable && pair.ContentID != 0 && d.state.signatures[d.keysByContentID[pair.ContentID]] == nil
}
