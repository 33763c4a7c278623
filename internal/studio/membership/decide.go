package membership

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/resemblance"
	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// Decide returns the records that make state match scan. It changes neither.
func Decide(state *State, scan *Scan) *Decision {
	d := &decider{
		scan: scan, builder: NewBuilder(state), stylesByID: map[string]*scannedStyle{},
		decision: Decision{
			Restriction: &pb.Change{}, Widenings: map[string]*pb.Change{}, Verdicts: map[string][]Verdict{},
		},
	}
	d.state = &d.builder.state
	styles := d.identifySketches()
	d.identifyStyles(styles)
	// A sketch in several styles enters the less shared one first.
	countNarrower := func(style *scannedStyle) (count int) {
		for _, other := range styles {
			if style.sharing.IsWiderThan(other.sharing) {
				count++
			}
		}
		return count
	}
	for _, style := range slices.SortedStableFunc(slices.Values(styles), func(first, second *scannedStyle) int {
		return cmp.Compare(countNarrower(first), countNarrower(second))
	}) {
		d.decideStyle(style)
	}
	d.recordAbsences()
	if change := d.decision.Restriction; len(change.GetStyles())+len(change.GetSketches())+len(change.GetAssignments()) == 0 {
		d.decision.Restriction = nil
	}
	return &d.decision
}

// decider holds the state of one Decide.
type decider struct {
	scan     *Scan
	decision Decision
	// state is that of builder, which has every change of decision so far. Absences are recorded last.
	builder         *Builder
	state           *State
	stylesByID      map[string]*scannedStyle
	keysByContentID map[uint64]sketchKey
	// pathIndex is nil until getPathIndex is called.
	pathIndex *pathIndex
}

type scannedStyle struct {
	*Style
	id      string
	sharing *apiv1.Sharing
	// sketches is in the order of Style.Pairs.
	sketches      []*scannedSketch
	sketchesByKey map[sketchKey]*scannedSketch
	styleUsage
	// mayBeReplaced is set while it is undecided whether this is a new style with the name of a shared one.
	mayBeReplaced bool
}

// styleUsage describes a style's assignments before the scan.
type styleUsage struct{ hadSketch, hasSketch bool }

// scannedSketch holds the pairs of one style that have the same sketch.
type scannedSketch struct {
	key sketchKey
	// Pair is the first of them.
	*Pair
	pairIndexes []int
}

// foldPath returns the part of a path that a conversion to another file format keeps.
func foldPath(filePath string) string {
	return strings.ToLower(norm.NFC.String(strings.TrimSuffix(filePath, path.Ext(filePath))))
}

// identifySketches groups each style's readable pairs by sketch, and records the sketches that have been decoded.
func (d *decider) identifySketches() (styles []*scannedStyle) {
	keysByContentID := map[uint64]sketchKey{}
	d.keysByContentID = keysByContentID
	for key, assignments := range d.state.assignments {
		for _, assignment := range assignments {
			for _, location := range assignment.GetLocations() {
				if keysByContentID[location.GetContentId()] == "" || !assignment.GetIsAbsent() {
					keysByContentID[location.GetContentId()] = key
				}
			}
		}
	}
	for _, style := range d.scan.Styles {
		for index := range style.Pairs {
			if pair := &style.Pairs[index]; pair.SketchDigest != "" && pair.ContentID != 0 {
				keysByContentID[pair.ContentID] = sketchKey(pair.SketchDigest)
				d.recordSketch(pair)
			}
		}
	}
	for index := range d.scan.Styles {
		style := &scannedStyle{Style: &d.scan.Styles[index], sketchesByKey: map[sketchKey]*scannedSketch{}}
		for pairIndex := range style.Pairs {
			pair := &style.Pairs[pairIndex]
			if pair.ContentID == 0 {
				continue
			}
			key := cmp.Or(sketchKey(pair.SketchDigest), keysByContentID[pair.ContentID], sketchKey(EncodeContentID(pair.ContentID)))
			if style.sketchesByKey[key] == nil {
				style.sketchesByKey[key] = &scannedSketch{key: key, Pair: pair}
				style.sketches = append(style.sketches, style.sketchesByKey[key])
			}
			style.sketchesByKey[key].pairIndexes = append(style.sketchesByKey[key].pairIndexes, pairIndex)
		}
		styles = append(styles, style)
	}
	return styles
}

func (d *decider) recordSketch(pair *Pair) {
	var contentIDs []uint64
	for _, contentID := range [...]uint64{pair.ImportID, pair.ContentID} {
		if d.state.assignments[sketchKey(EncodeContentID(contentID))] != nil {
			contentIDs = append(contentIDs, contentID)
		}
	}
	if contentIDs != nil || (pair.Signature != nil && d.state.signatures[sketchKey(pair.SketchDigest)] == nil) {
		sketch := &pb.Sketch{Digest: []byte(pair.SketchDigest), Signature: resemblance.EncodeSignature(pair.Signature), ContentIds: contentIDs}
		d.decision.Restriction.Sketches = append(d.decision.Restriction.Sketches, sketch)
		d.builder.putSketch(sketch)
	}
}

// decideStyle judges the known sketches first, because their verdicts show which directories are renamed ones.
func (d *decider) decideStyle(style *scannedStyle) {
	verdicts := slices.Repeat([]Verdict{{Reason: pb.Reason_REASON_NOT_DECODED}}, len(style.Pairs))
	d.decision.Verdicts[style.Name] = verdicts
	applyVerdict := func(sketch *scannedSketch, verdict Verdict) {
		d.recordVerdict(style, sketch, &verdict)
		for _, index := range sketch.pairIndexes {
			verdicts[index] = verdict
		}
	}
	var unknown []*scannedSketch
	for _, sketch := range style.sketches {
		if style.IsConflict && d.state.findLiveStyle(d.findLastAssignment(sketch.key).GetStyleId()).GetLines() != nil {
			continue // The sketch keeps its definition until one of the two lines is removed.
		}
		if verdict, isKnown := d.judgeKnownSketch(style, sketch); isKnown {
			applyVerdict(sketch, verdict)
		} else {
			unknown = append(unknown, sketch)
		}
	}
	if len(unknown) > 0 {
		admission := newAdmission(d, style, verdicts)
		for _, sketch := range unknown {
			applyVerdict(sketch, admission.judgeSketch(sketch))
		}
	}
}

// recordVerdict records the assignment that verdict implies, and completes verdict.
func (d *decider) recordVerdict(style *scannedStyle, sketch *scannedSketch, verdict *Verdict) {
	previous := d.state.findAssignment(sketch.key, style.id)
	status := [...]pb.Status{Waiting: statusWaiting, Held: statusHeld, Assigned: statusAssigned}[verdict.Outcome]
	locations, isReleased := listLocations(style, sketch, previous), d.isReleased(style, sketch)
	isPresent, isDelayed := previous != nil && !previous.GetIsAbsent(), verdict.Reason == pb.Reason_REASON_NEW_DIRECTORY
	verdict.IsNew = !isPresent || status != previous.GetStatus() || (isDelayed && previous.GetReason() != verdict.Reason)
	if !verdict.IsNew && !isReleased && slices.Equal(locations, previous.GetLocations()) {
		return
	}
	next := &pb.Assignment{
		Sketch: []byte(sketch.key), StyleId: style.id, Status: status, Locations: locations, ChangeTimeNs: d.scan.Time.UnixNano(),
		IsReleased: isReleased || previous.GetIsReleased(),
	}
	if isPresent {
		next.ChangeTimeNs = previous.GetChangeTimeNs()
	}
	if status == statusHeld || isDelayed {
		next.Reason, next.OriginStyleId, next.RelatedPath = verdict.Reason, verdict.OtherStyleID, verdict.RelatedPath
	}
	if status == statusAssigned && verdict.IsNew {
		d.recordEntry(style, next, verdict)
		verdict.IsCommanded = isReleased || slices.ContainsFunc(d.state.assignments[sketch.key], d.isRemoved)
	} else {
		d.recordAssignment(d.decision.Restriction, next)
	}
}

// recordEntry records that a sketch enters a style.
func (d *decider) recordEntry(style *scannedStyle, next *pb.Assignment, verdict *Verdict) {
	change, key := d.decision.Restriction, sketchKey(next.GetSketch())
	if style.sharing.IsShared() {
		if d.state.findAssignment(key, style.id) == nil { // The sketch counts as this style's even if the widening fails.
			waiting := proto.CloneOf(next)
			waiting.Status = statusWaiting
			d.recordAssignment(change, waiting)
		}
		change = cmp.Or(d.decision.Widenings[style.Name], &pb.Change{})
		d.decision.Widenings[style.Name], verdict.Outcome = change, Admitted
	}
	d.recordAssignment(change, next)
	for _, other := range d.state.assignments[key] {
		if other.GetStatus() == statusHeld && !d.isScanned(other) { // The sketch has been moved out of the style that held it.
			d.recordAssignment(change, &pb.Assignment{Sketch: other.GetSketch(), StyleId: other.GetStyleId()})
		} else if verdict.Outcome == Assigned && isInUse(other) && d.isScanned(other) && d.getSharing(other.GetStyleId()).IsShared() {
			verdict.Reason, verdict.OtherStyleID = pb.Reason_REASON_OTHER_STYLE, other.GetStyleId()
		}
	}
}

// listLocations reuses those of previous that are unchanged.
func listLocations(style *scannedStyle, sketch *scannedSketch, previous *pb.Assignment) (locations []*pb.Location) {
	for position, index := range sketch.pairIndexes {
		var location *pb.Location
		if position < len(previous.GetLocations()) {
			location = previous.GetLocations()[position]
		}
		pair, photoDigest := &style.Pairs[index], style.Pairs[index].PhotoDigest
		if photoDigest == "" && location.GetContentId() == pair.ContentID {
			photoDigest = string(location.GetPhotoDigest())
		}
		if location.GetPhotoPath() != pair.Path || location.GetContentId() != pair.ContentID || string(location.GetPhotoDigest()) != photoDigest {
			location = &pb.Location{PhotoPath: pair.Path, ContentId: pair.ContentID, PhotoDigest: []byte(photoDigest)}
		}
		locations = append(locations, location)
	}
	return locations
}

func (d *decider) recordAssignment(change *pb.Change, assignment *pb.Assignment) {
	previous := d.state.findAssignment(sketchKey(assignment.GetSketch()), assignment.GetStyleId())
	isLost := func(earlier *pb.Location) bool {
		return !isInUse(assignment) || !slices.ContainsFunc(assignment.GetLocations(), func(location *pb.Location) bool {
			return location.GetContentId() == earlier.GetContentId()
		})
	}
	if name, _ := d.state.GetStyleName(assignment.GetStyleId()); isInUse(previous) && d.getSharing(previous.GetStyleId()).IsShared() &&
		!slices.Contains(d.decision.ReducedStyles, name) && slices.ContainsFunc(previous.GetLocations(), isLost) {
		d.decision.ReducedStyles = append(d.decision.ReducedStyles, name)
	}
	change.Assignments = append(change.Assignments, assignment)
	d.builder.putAssignment(assignment)
}

func (d *decider) isReleased(style *scannedStyle, sketch *scannedSketch) bool {
	return slices.ContainsFunc(sketch.pairIndexes, func(index int) bool { return d.scan.Command.ReleasedPaths[style.Pairs[index].Path] })
}

// isScanned reports whether a path proposes the sketch of assignment for its style.
func (d *decider) isScanned(assignment *pb.Assignment) bool {
	style := d.stylesByID[assignment.GetStyleId()]
	return style != nil && style.sketchesByKey[sketchKey(assignment.GetSketch())] != nil
}

// recordAbsences marks the assignments that the scan did not find, unless their files may only be unreadable or half-written.
func (d *decider) recordAbsences() {
	missing := map[sketchKey][]*pb.Assignment{}
	for key, assignments := range d.state.assignments {
		for _, assignment := range assignments {
			if !assignment.GetIsAbsent() && !d.isScanned(assignment) {
				missing[key] = append(missing[key], assignment)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(missing)) {
		for _, assignment := range missing[key] {
			if !d.mayBePresent(assignment) {
				assignment = proto.CloneOf(assignment)
				assignment.IsAbsent, assignment.ChangeTimeNs = true, d.scan.Time.UnixNano()
				d.recordAssignment(d.decision.Restriction, assignment)
			}
		}
	}
}

// mayBePresent reports whether a pair that is unreadable or not decoded may still have the sketch of assignment.
func (d *decider) mayBePresent(assignment *pb.Assignment) bool {
	return slices.ContainsFunc(assignment.GetLocations(), func(location *pb.Location) bool {
		if present := d.getPathIndex().presentPairs[foldPath(location.GetPhotoPath())]; present.pair != nil {
			return present.styleID == assignment.GetStyleId() && !present.pair.isDecoded()
		}
		name := location.GetPhotoPath()
		for name != path.Dir(name) && !d.scan.UnreadablePaths[name] {
			name = path.Dir(name)
		}
		return d.scan.UnreadablePaths[name]
	})
}
