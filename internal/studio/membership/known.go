package membership

// This file has the rules for a sketch that the log knows.

import (
	"slices"
	"strings"

	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// judgeKnownSketch returns false if no style has had the sketch, and nothing in the log prevents its assignment.
func (d *decider) judgeKnownSketch(style *scannedStyle, sketch *scannedSketch) (verdict Verdict, isKnown bool) {
	own, assigned := d.state.findAssignment(sketch.key, style.id), Verdict{Outcome: Assigned}
	if own.GetStatus() == statusHeld && d.isReleased(style, sketch) {
		return assigned, true
	}
	if hold := d.findOpenHold(style, sketch.key); hold != nil {
		return newHold(hold), true
	}
	if isInUse(own) {
		if hold := d.findHoldOfNewPixels(style, own, sketch); hold != nil {
			return newHold(hold), true
		}
		if d.wasOverwritten(own, style, sketch) {
			if origin := d.findNarrowerOrigin(style, sketch.key); origin != nil {
				return newHold(origin), true
			}
		}
		return assigned, true
	}
	if d.hasWidenedSinceTaken(style, sketch.key) {
		return newVerdict(Held, pb.Reason_REASON_OTHER_STYLE, FormatStyleID(d.getRemovedStyle()), ""), true
	}
	last := d.findLastAssignment(sketch.key)
	if origin := d.findNarrowerOrigin(style, sketch.key); origin != nil {
		return newHold(origin), true
	}
	// A sketch that disappeared in the scan in which it appeared here has been moved.
	isDeleted := func(other *pb.Assignment) bool {
		return other != own && other.GetIsAbsent() && (own == nil || other.GetChangeTimeNs() < own.GetChangeTimeNs())
	}
	originName, isHeldPath := d.scan.Command.HeldPaths[sketch.Path]
	if last == nil {
		if isHeldPath { // The private style has listed a pair that was not hashed yet.
			return newVerdict(Held, pb.Reason_REASON_OTHER_STYLE, d.state.findStyleID(originName), ""), true
		}
		for _, other := range d.state.assignments[sketch.key] {
			if other.GetIsDeferred() && isDeleted(other) && style.sharing.IsShared() && !d.isRemoved(other) {
				return newHold(other), true
			}
		}
		return Verdict{}, false
	}
	hasLeftDefinition := slices.ContainsFunc(d.state.assignments[sketch.key], func(other *pb.Assignment) bool {
		holder := d.stylesByID[other.GetStyleId()]
		isRenamedHold := other.GetStatus() == statusHeld && holder != nil && holder.HasUnmatchedLine && findLocationAt(own, sketch.Path) == nil
		return (other == last || isRenamedHold) && d.hasLeftDefinition(other, style, sketch)
	})
	if (isDeleted(last) && style.sharing.IsShared()) || hasLeftDefinition || isHeldPath {
		return newHold(last), true
	}
	return assigned, true
}

func newVerdict(outcome Outcome, reason pb.Reason, otherStyleID, relatedPath string) Verdict {
	return Verdict{Outcome: outcome, Reason: reason, OtherStyleID: otherStyleID, RelatedPath: relatedPath}
}

// newHold returns the verdict for a sketch that origin keeps out of a style.
func newHold(origin *pb.Assignment) Verdict {
	if origin.GetStatus() == statusHeld {
		return newVerdict(Held, origin.GetReason(), origin.GetOriginStyleId(), origin.GetRelatedPath())
	}
	return Verdict{Outcome: Held, Reason: pb.Reason_REASON_OTHER_STYLE, OtherStyleID: origin.GetStyleId()}
}

// getSharing returns the zero value for a style that has ended, or is withdrawn by this decision.
func (d *decider) getSharing(styleID string) Consent {
	if style := d.state.findLiveStyle(styleID); style != nil && !slices.Contains(d.decision.WithdrawnStyles, style.GetName()) {
		return Consent{d.scan.Sharing.FindStyle(style.GetName()), slices.Contains(d.scan.OnlineOnlyStyles, style.GetName())}
	}
	return Consent{}
}

// getRemovedStyle returns nil unless the scan's command removes a style.
func (d *decider) getRemovedStyle() *pb.Style {
	if name := d.scan.Command.RemovedStyle; name != "" {
		return d.state.stylesByName[name]
	}
	return nil
}

// isRemoved reports whether assignment has entered the style that the scan's command removes, or a private definition whose line the
// owner has passed to that style without `style add`. It is false for a hold, which only findOpenHold ends, and for a delay.
func (d *decider) isRemoved(assignment *pb.Assignment) bool {
	removed := d.getRemovedStyle()
	if removed == nil || !hasEntered(assignment) {
		return false
	}
	removedID, styleID := FormatStyleID(removed), assignment.GetStyleId()
	if styleID == removedID {
		return true
	}
	hasSamePath := func(first, second *pb.Location) bool { return first.GetPhotoPath() == second.GetPhotoPath() }
	successor := d.state.findAssignment(sketchKey(assignment.GetSketch()), removedID)
	return removed.GetTakenLines() == nil && d.state.stylesByID[styleID].GetIsDefinition() && !d.getSharing(styleID).IsShared() &&
		successor != nil && slices.EqualFunc(assignment.GetLocations(), successor.GetLocations(), hasSamePath)
}

// findLastAssignment returns that of the style which the sketch has entered last, or nil.
func (d *decider) findLastAssignment(key sketchKey) *pb.Assignment {
	for _, assignment := range slices.Backward(d.state.assignments[key]) {
		if assignment.GetStatus() == statusAssigned && !d.isRemoved(assignment) {
			return assignment
		}
	}
	return nil
}

// findNarrowerOrigin returns an assignment to which style would add a recipient, or nil. Those that count are the holds, the present
// ones, and the last one that was assigned with all later ones.
func (d *decider) findNarrowerOrigin(style *scannedStyle, key sketchKey) *pb.Assignment {
	if !style.sharing.IsShared() {
		return nil
	}
	// A style that has lost all its sketches, as through an outage or a rename, regains them unless another style has taken them.
	own := d.state.findAssignment(key, style.id)
	isReturning, isSuperseded := own.GetStatus() == statusAssigned && !style.hasSketch, false
	for _, other := range slices.Backward(d.state.assignments[key]) {
		record := d.state.findLiveStyle(other.GetStyleId())
		isRenamedBack := isReturning && record != nil && !record.GetIsDefinition() && d.stylesByID[other.GetStyleId()] == nil
		switch {
		case other == own && isReturning:
			return nil
		case d.isRemoved(other):
			continue
		case other.GetStatus() == statusHeld:
			// A sketch that the style has never had does not return to it while a less shared style has a copy.
			hasNarrowerCopy := !hasEntered(own) && d.isScanned(other) && style.sharing.IsWiderThan(d.getSharing(other.GetStyleId()))
			if (isHoldAgainst(other, style.id) || hasNarrowerCopy) && !isSuperseded {
				return other
			}
		case !isRenamedBack && (!isSuperseded || d.isScanned(other)) && style.sharing.IsWiderThan(d.getSharing(other.GetStyleId())):
			return other
		}
		isSuperseded = isSuperseded || other.GetStatus() == statusAssigned
	}
	return nil
}

// hasLeftDefinition reports whether a rename, and no change of lines, may have put the sketch outside the definition that has it.
// The style around that definition must not take it, because the owner may share that style later.
func (d *decider) hasLeftDefinition(last *pb.Assignment, style *scannedStyle, sketch *scannedSketch) bool {
	if last.GetStyleId() == style.id || !d.state.findLiveStyle(last.GetStyleId()).GetIsDefinition() {
		return false
	}
	hasLocation := func(isMatch func(photoPath string) bool) bool {
		return slices.ContainsFunc(last.GetLocations(), func(location *pb.Location) bool { return isMatch(location.GetPhotoPath()) })
	}
	if hasLocation(func(photoPath string) bool { return photoPath == sketch.Path }) {
		return false
	}
	if origin := d.stylesByID[last.GetStyleId()]; origin != nil && origin.HasUnmatchedLine {
		return true
	}
	return !d.getSharing(last.GetStyleId()).IsShared() &&
		hasLocation(func(photoPath string) bool { return getLayoutRoot(photoPath) == getLayoutRoot(sketch.Path) })
}

// getLayoutRoot returns NAME for a path below styles/NAME, and otherwise "".
func getLayoutRoot(filePath string) string {
	if names := strings.Split(strings.ToLower(filePath), "/"); len(names) > 1 && names[0] == "styles" {
		return names[1]
	}
	return ""
}

// hasWidenedSinceTaken reports whether a sketch of the removed style returns to one that has gained a recipient since it left.
func (d *decider) hasWidenedSinceTaken(style *scannedStyle, key sketchKey) bool {
	removed := d.getRemovedStyle()
	return removed != nil && removed.InitialSharing != nil && hasEntered(d.state.findAssignment(key, FormatStyleID(removed))) &&
		style.sharing.Sharing.IsWiderThan(removed.GetInitialSharing().FindStyle(style.Name))
}
