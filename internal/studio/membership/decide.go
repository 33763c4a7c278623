package membership

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/dataset/resemblance"
	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// Decide returns the records that make state match scan. It changes neither.
func Decide(state *State, scan *Scan) *Decision {
	d := &decider{
		scan: scan, initialState: state, builder: NewBuilder(state), stylesByID: map[string]*scannedStyle{},
		isFirstScan: len(state.stylesByID) == 0, identifiedHolds: map[assignmentKey]*pb.Assignment{},
		decision: Decision{
			Restriction: &pb.Change{}, Widenings: map[string]*pb.Change{}, Verdicts: map[string][]Verdict{},
			LostContentIDs: map[string][]uint64{},
		},
	}
	d.state, d.isNewlyDecoded = &d.builder.state, map[sketchKey]bool{}
	styles := d.identifySketches()
	d.identifyStyles(styles)
	d.previousAssignments = maps.Clone(d.state.assignments)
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
	d.decision.HasRestrictedSketch = d.hasRestrictedSketch()
	if change := d.decision.Restriction; len(change.GetStyles())+len(change.GetSketches())+len(change.GetAssignments()) == 0 {
		d.decision.Restriction = nil
	}
	return &d.decision
}

// decider holds the state of one Decide.
type decider struct {
	scan     *Scan
	decision Decision
	// initialState is the argument of Decide.
	initialState *State
	// state is that of builder, which has every change of decision so far. Absences are recorded last.
	builder         *Builder
	state           *State
	stylesByID      map[string]*scannedStyle
	keysByContentID map[uint64]sketchKey
	isFirstScan     bool
	// previousAssignments is state.assignments before any verdict.
	previousAssignments map[sketchKey][]*pb.Assignment
	// identifiedHolds has the holds of the pairs that entered a style undecoded, and that this scan has found to be held sketches.
	identifiedHolds map[assignmentKey]*pb.Assignment
	// isNewlyDecoded is the set of the sketches that the log had only under a content ID before this scan.
	isNewlyDecoded map[sketchKey]bool
	// pathIndex is nil until getPathIndex is called.
	pathIndex *pathIndex
}

type scannedStyle struct {
	*Style
	id      string
	sharing Consent
	// sketches is in the order of Style.Pairs.
	sketches      []*scannedSketch
	sketchesByKey map[sketchKey]*scannedSketch
	styleUsage
	// mayBeReplaced is set while it is undecided whether this is a new style with the name of a shared one.
	mayBeReplaced bool
	// holdIndex is nil until findEditedHold needs it.
	holdIndex *holdIndex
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
	return dataset.FoldName(strings.TrimSuffix(filePath, path.Ext(filePath)))
}

// identifySketches groups each style's readable pairs by sketch, and records the sketches that have been decoded.
func (d *decider) identifySketches() (styles []*scannedStyle) {
	decodedKeys := map[uint64]sketchKey{}
	for _, style := range d.scan.Styles {
		for index := range style.Pairs {
			if pair := &style.Pairs[index]; pair.SketchDigest != "" && pair.ContentID != 0 {
				decodedKeys[pair.ContentID] = sketchKey(pair.SketchDigest)
				d.recordSketch(pair)
			}
		}
	}
	d.replaceFormerIDs()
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
	maps.Copy(keysByContentID, decodedKeys)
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
	if d.state.assignments[sketchKey(EncodeContentID(pair.ContentID))] != nil {
		contentIDs = []uint64{pair.ContentID}
		d.identifyHolds(pair)
	}
	if contentIDs != nil || (pair.Signature != nil && d.state.signatures[sketchKey(pair.SketchDigest)] == nil) {
		sketch := &pb.Sketch{Digest: []byte(pair.SketchDigest), Signature: resemblance.EncodeSignature(pair.Signature), ContentIds: contentIDs}
		d.decision.Restriction.Sketches = append(d.decision.Restriction.Sketches, sketch)
		d.builder.putSketch(sketch)
	}
}

// decideStyle judges the known sketches first, because their verdicts show which directories are renamed ones.
func (d *decider) decideStyle(style *scannedStyle) {
	d.decision.Verdicts[style.Name] = slices.Repeat([]Verdict{{Reason: pb.Reason_REASON_NOT_DECODED}}, len(style.Pairs))
	d.recordCandidates(style)
	var unknown, withNewPhoto []*scannedSketch
	for _, sketch := range style.sketches {
		if style.IsConflict && d.state.findLiveStyle(d.findLastAssignment(sketch.key).GetStyleId()).GetLines() != nil {
			continue // The sketch keeps its definition until one of the two lines is removed.
		}
		if verdict, isKnown := d.judgeKnownSketch(style, sketch); !isKnown && !sketch.isDecoded() && d.isDeferred(style, sketch) {
			d.recordVerdict(style, sketch, Verdict{Reason: pb.Reason_REASON_NOT_DECODED, IsDeferred: true})
		} else if !isKnown {
			unknown = append(unknown, sketch)
		} else if _, otherIndexes := d.splitByPhoto(style, sketch, true); verdict.Outcome == Assigned && len(otherIndexes) > 0 {
			withNewPhoto = append(withNewPhoto, sketch)
		} else {
			d.recordVerdict(style, sketch, verdict)
		}
	}
	if len(unknown)+len(withNewPhoto) == 0 {
		return
	}
	admission := newAdmission(d, style)
	for _, sketch := range withNewPhoto {
		admission.decidePhotos(sketch, true)
	}
	for index, verdict := range admission.judgeSketches(unknown) {
		if sketch := unknown[index]; verdict.Outcome == Assigned {
			admission.decidePhotos(sketch, false)
		} else {
			d.recordVerdict(style, sketch, verdict)
		}
	}
}

// recordCandidates gives the style a waiting assignment of each image that may be a sketch, so that a more widely shared style
// holds its copies and edits.
func (d *decider) recordCandidates(style *scannedStyle) {
	for index := range style.Pairs {
		for _, candidate := range style.Pairs[index].Candidates {
			key := sketchKey(candidate.SketchDigest)
			if style.sketchesByKey[key] != nil {
				continue
			}
			style.sketchesByKey[key] = &scannedSketch{key: key, Pair: &candidate}
			d.recordSketch(&candidate)
			if own := d.state.findAssignment(key, style.id); own == nil || (own.GetStatus() == statusWaiting && own.GetIsAbsent()) {
				d.recordAssignment(d.decision.Restriction, &pb.Assignment{
					Sketch: []byte(key), StyleId: style.id, Status: statusWaiting, ChangeTimeNs: d.scan.Time.UnixNano(), IsAddition: !d.isFirstScan,
					Locations: []*pb.Location{{PhotoPath: candidate.Path, PhotoDigest: []byte(candidate.PhotoDigest)}},
				})
			}
		}
	}
}

// recordVerdict records verdict for the pairs of sketch, and the assignment that it implies.
func (d *decider) recordVerdict(style *scannedStyle, sketch *scannedSketch, verdict Verdict) {
	previous := d.state.findAssignment(sketch.key, style.id)
	status := [...]pb.Status{Waiting: statusWaiting, Held: statusHeld, Assigned: statusAssigned}[verdict.Outcome]
	locations, isDelayed := d.listLocations(style, sketch.key, sketch.pairIndexes), verdict.Reason == pb.Reason_REASON_NEW_DIRECTORY
	if status == statusHeld {
		locations = append(locations, d.listEditedLocations(previous, locations)...)
	}
	verdict.IsNew = previous == nil || previous.GetIsAbsent() || status != previous.GetStatus() || (isDelayed && previous.GetReason() != verdict.Reason)
	if status == statusAssigned && verdict.IsNew {
		d.recordEntry(style, sketch, locations)
		return
	}
	d.setVerdict(style, sketch, verdict)
	isDeferred := status == statusWaiting && (verdict.IsDeferred || previous.GetIsDeferred())
	if verdict.IsNew || d.isReleased(style, sketch) || !slices.Equal(locations, previous.GetLocations()) || isDeferred != previous.GetIsDeferred() {
		next := d.buildAssignment(style, sketch, status, locations)
		next.IsDeferred = isDeferred
		if status == statusHeld || isDelayed {
			next.Reason, next.OriginStyleId, next.RelatedPath = verdict.Reason, verdict.OtherStyleID, verdict.RelatedPath
		}
		d.recordAssignment(d.decision.Restriction, next)
	}
}

func (d *decider) setVerdict(style *scannedStyle, sketch *scannedSketch, verdict Verdict) {
	for _, index := range sketch.pairIndexes {
		d.decision.Verdicts[style.Name][index] = verdict
	}
}

func (d *decider) buildAssignment(style *scannedStyle, sketch *scannedSketch, status pb.Status, locations []*pb.Location) *pb.Assignment {
	previous := d.state.findAssignment(sketch.key, style.id)
	next := &pb.Assignment{
		Sketch: []byte(sketch.key), StyleId: style.id, Status: status, Locations: locations, ChangeTimeNs: d.scan.Time.UnixNano(),
		IsReleased: d.isReleased(style, sketch) || previous.GetIsReleased(),
	}
	next.IsAddition = status == statusWaiting && d.isAddition(style, sketch)
	isPathChanged := status == statusWaiting && !previous.GetIsDeferred() && findLocationAt(previous, sketch.Path) == nil
	if previous != nil && !previous.GetIsAbsent() && !isPathChanged {
		next.ChangeTimeNs = previous.GetChangeTimeNs()
	}
	return next
}

// selectEntryChange returns the change in which pairs enter the style.
func (d *decider) selectEntryChange(style *scannedStyle) *pb.Change {
	if !style.sharing.IsShared() {
		return d.decision.Restriction
	}
	d.decision.Widenings[style.Name] = cmp.Or(d.decision.Widenings[style.Name], &pb.Change{})
	return d.decision.Widenings[style.Name]
}

// recordEntry records that the pairs of sketch enter a style. locations also has those of the sketch that the style uses already.
func (d *decider) recordEntry(style *scannedStyle, sketch *scannedSketch, locations []*pb.Location) {
	change, next := d.selectEntryChange(style), d.buildAssignment(style, sketch, statusAssigned, locations)
	verdict := Verdict{Outcome: Assigned, IsNew: true}
	if style.sharing.IsShared() {
		if d.state.findAssignment(sketch.key, style.id) == nil { // The sketch counts as this style's even if the widening fails.
			d.recordAssignment(d.decision.Restriction, d.buildAssignment(style, sketch, statusWaiting, locations))
		}
		verdict.Outcome = Admitted
	}
	d.recordAssignment(change, next)
	for _, other := range d.state.assignments[sketch.key] {
		if other.GetStatus() == statusHeld && !d.isScanned(other) { // The sketch has been moved out of the style that held it.
			d.recordAssignment(change, &pb.Assignment{Sketch: other.GetSketch(), StyleId: other.GetStyleId()})
		} else if verdict.Outcome == Assigned && isInUse(other) && d.isScanned(other) && d.getSharing(other.GetStyleId()).IsShared() {
			verdict.Reason, verdict.OtherStyleID = pb.Reason_REASON_OTHER_STYLE, other.GetStyleId()
		}
	}
	verdict.IsCommanded = d.isReleased(style, sketch) || slices.ContainsFunc(d.state.assignments[sketch.key], d.isRemoved)
	d.setVerdict(style, sketch, verdict)
}

// listLocations reuses the unchanged ones of the style's assignment of key.
func (d *decider) listLocations(style *scannedStyle, key sketchKey, pairIndexes []int) (locations []*pb.Location) {
	previous := d.state.findAssignment(key, style.id)
	for position, index := range pairIndexes {
		pair := &style.Pairs[index]
		location := findLocation(previous, pair, position)
		photoDigest := pair.PhotoDigest
		if photoDigest == "" {
			photoDigest = string(location.GetPhotoDigest())
		}
		if location.GetPhotoPath() != pair.Path || location.GetContentId() != pair.ContentID || string(location.GetPhotoDigest()) != photoDigest {
			location = &pb.Location{PhotoPath: pair.Path, ContentId: pair.ContentID, PhotoDigest: []byte(photoDigest), IsRelocated: d.isRelocated(style, key, pair)}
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
	if name, _ := d.state.GetStyleName(assignment.GetStyleId()); isInUse(previous) && d.getSharing(previous.GetStyleId()).IsShared() {
		for _, location := range previous.GetLocations() {
			if isLost(location) {
				d.decision.LostContentIDs[name] = append(d.decision.LostContentIDs[name], location.GetContentId())
			}
		}
	}
	change.Assignments = append(change.Assignments, assignment)
	d.builder.putAssignment(assignment)
}

func (d *decider) isReleased(style *scannedStyle, sketch *scannedSketch) bool {
	return slices.ContainsFunc(sketch.pairIndexes, func(index int) bool { return d.scan.Command.ReleasedPaths[style.Pairs[index].Path] })
}

func (d *decider) hasRestrictedSketch() bool {
	isRestricted := map[string]bool{}
	for styleID := range d.state.stylesByID {
		isRestricted[styleID] = d.getSharing(styleID).IsRestricted()
	}
	for _, assignments := range d.state.assignments {
		if slices.ContainsFunc(assignments, func(other *pb.Assignment) bool {
			return other.GetStatus() == statusHeld || isRestricted[other.GetStyleId()]
		}) {
			return true
		}
	}
	return false
}

// isDeferred reports whether an earlier scan has deferred the sketch in a style that is still shared.
func (d *decider) isDeferred(style *scannedStyle, sketch *scannedSketch) bool {
	return style.sharing.IsShared() && d.state.findAssignment(sketch.key, style.id).GetIsDeferred()
}

// isAddition is false for the pairs of the studio's first scan, until the style has a sketch, and for deferred ones.
func (d *decider) isAddition(style *scannedStyle, sketch *scannedSketch) bool {
	if d.isDeferred(style, sketch) {
		return false
	}
	if own := d.state.findAssignment(sketch.key, style.id); own != nil && !own.GetIsAbsent() {
		return style.hadSketch || own.GetIsAddition()
	}
	return !d.isFirstScan
}

// isScanned reports whether a path proposes the sketch of assignment for its style.
func (d *decider) isScanned(assignment *pb.Assignment) bool {
	style := d.stylesByID[assignment.GetStyleId()]
	return style != nil && style.sketchesByKey[sketchKey(assignment.GetSketch())] != nil
}

// recordAbsences marks the assignments that the scan did not find, unless their files may only be unreadable, half-written or unhashed.
func (d *decider) recordAbsences() {
	missing, isUnhashed := map[sketchKey][]*pb.Assignment{}, d.listUnhashedStyles()
	for key, assignments := range d.state.assignments {
		for _, assignment := range assignments {
			if !assignment.GetIsAbsent() && !d.isScanned(assignment) {
				missing[key] = append(missing[key], assignment)
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(missing)) {
		for _, assignment := range missing[key] {
			if mayBeRenamed := isUnhashed[assignment.GetStyleId()] && !d.isReassigned(assignment); !mayBeRenamed && !d.mayBePresent(assignment) {
				d.recordAbsence(assignment)
			}
		}
	}
}

func (d *decider) recordAbsence(assignment *pb.Assignment) {
	assignment = proto.CloneOf(assignment)
	assignment.IsAbsent, assignment.ChangeTimeNs = true, d.scan.Time.UnixNano()
	d.recordAssignment(d.decision.Restriction, assignment)
}

// mayBePresent reports whether a pair that is unreadable or not decoded may still have the sketch of assignment.
func (d *decider) mayBePresent(assignment *pb.Assignment) bool {
	return slices.ContainsFunc(assignment.GetLocations(), func(location *pb.Location) bool {
		if present := d.getPathIndex().presentPairs[foldPath(location.GetPhotoPath())]; present.pair != nil {
			return present.styleID == assignment.GetStyleId() && !present.pair.isDecoded()
		}
		name := dataset.FoldName(location.GetPhotoPath())
		for name != path.Dir(name) && !d.scan.UnreadablePaths[name] {
			name = path.Dir(name)
		}
		return d.scan.UnreadablePaths[name]
	})
}
