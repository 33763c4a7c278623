package membership

// This file indexes the paths and directories of the pairs, for the rules that need no pixels.

import (
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset"
	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// pathIndex is by the result of foldPath.
type pathIndex struct {
	presentPairs map[string]presentPair
	// recordedPairs has the assigned or held sketch that was at a path last.
	recordedPairs map[string]*pb.Assignment
	// isWaiting is the set of the paths at which the previous scan left a waiting pair.
	isWaiting map[string]bool
	// hasPair is the set of the directories that have a pair. hadDescendant is that of those which had one at any depth before the scan.
	hasPair, hadDescendant map[string]bool
}

type presentPair struct {
	pair    *Pair
	styleID string
}

func (d *decider) getPathIndex() *pathIndex {
	if d.pathIndex != nil {
		return d.pathIndex
	}
	d.pathIndex = &pathIndex{map[string]presentPair{}, map[string]*pb.Assignment{}, map[string]bool{}, map[string]bool{}, map[string]bool{}}
	for styleID, style := range d.stylesByID {
		for index := range style.Pairs {
			name := foldPath(style.Pairs[index].Path)
			d.pathIndex.presentPairs[name], d.pathIndex.hasPair[path.Dir(name)] = presentPair{&style.Pairs[index], styleID}, true
		}
	}
	for _, key := range slices.Sorted(maps.Keys(d.previousAssignments)) {
		for _, assignment := range d.previousAssignments[key] {
			for _, location := range assignment.GetLocations() {
				name := foldPath(location.GetPhotoPath())
				for directory := path.Dir(name); !assignment.GetIsAbsent() && !d.pathIndex.hadDescendant[directory]; directory = path.Dir(directory) {
					d.pathIndex.hadDescendant[directory] = true
				}
				other := d.pathIndex.recordedPairs[name]
				isLater := other == nil || (other.GetIsAbsent() && (!assignment.GetIsAbsent() || assignment.GetChangeTimeNs() >= other.GetChangeTimeNs()))
				if isLater && assignment.GetStatus() != statusWaiting {
					d.pathIndex.recordedPairs[name] = assignment
				} else if assignment.GetStatus() == statusWaiting && !assignment.GetIsAbsent() {
					d.pathIndex.isWaiting[name] = true
				}
			}
		}
	}
	return d.pathIndex
}

// findLocationAt returns the location of assignment whose photo is at photoPath, or nil. assignment may be nil.
func findLocationAt(assignment *pb.Assignment, photoPath string) *pb.Location {
	for _, location := range assignment.GetLocations() {
		if location.GetPhotoPath() == photoPath || foldPath(location.GetPhotoPath()) == foldPath(photoPath) {
			return location
		}
	}
	return nil
}

// wasOverwritten reports whether sketch appears at new paths only, after an earlier scan has found other files at all locations of own.
// own is still in use then, because those files awaited their decoding.
func (d *decider) wasOverwritten(own *pb.Assignment, style *scannedStyle, sketch *scannedSketch) bool {
	isAtLocation := func(index int) bool { return findLocationAt(own, style.Pairs[index].Path) != nil }
	return findLocationAt(own, sketch.Path) == nil && !slices.ContainsFunc(sketch.pairIndexes, isAtLocation) &&
		!slices.ContainsFunc(own.GetLocations(), func(location *pb.Location) bool {
			return !d.getPathIndex().isWaiting[foldPath(location.GetPhotoPath())]
		})
}

// foldDirectory returns the directory of photoPath in the form in which directories are compared.
func foldDirectory(photoPath string) string { return dataset.FoldName(path.Dir(photoPath)) }

// isRenamed reports whether the directory source has lost all pairs, and target is new, as are its parents that do not contain source.
func (i *pathIndex) isRenamed(source, target string) bool {
	isNew := !i.hadDescendant[target]
	for ; isNew && target != path.Dir(target) && !strings.HasPrefix(source, target+"/"); target = path.Dir(target) {
		isNew = !i.hadDescendant[target]
	}
	return isNew && !i.hasPair[source]
}

// isRelocated computes Location.IsRelocated for a pair with the sketch of key. An edit, and a rename of its directory, keep the value. A migrated
// location has no path, so its pair belongs to the directory in which its style finds it first.
func (d *decider) isRelocated(style *scannedStyle, key sketchKey, pair *Pair) bool {
	isKnown := false
	for _, assignment := range d.previousAssignments[key] {
		if !hasEntered(assignment) {
			continue
		}
		if isKnown = true; slices.ContainsFunc(assignment.GetLocations(), func(location *pb.Location) bool {
			if location.GetPhotoPath() == "" {
				return assignment.GetStyleId() == style.id
			}
			source, target := foldDirectory(location.GetPhotoPath()), foldDirectory(pair.Path)
			isOwn := assignment.GetStyleId() == style.id && !assignment.GetIsAbsent() && !assignment.GetIsReleased()
			return !location.GetIsRelocated() && (source == target || (isOwn && d.getPathIndex().isRenamed(source, target)))
		}) {
			return false
		}
	}
	if isKnown || d.isFirstScan {
		return isKnown
	}
	edited := d.getPathIndex().recordedPairs[foldPath(pair.Path)]
	return !edited.GetIsAbsent() && findLocationAt(edited, pair.Path).GetIsRelocated()
}

// directoryIndex describes the directories of one style's photos, by the result of foldDirectory. A moved or copied pair of the style
// changes none of its values.
type directoryIndex struct {
	// isAccepted is the set of those in which the style has ever admitted a new drawing, or the owner has released a pair.
	isAccepted map[string]bool
	// directHolds has those with a held pair and no drawing of the style's own. treeHolds has those without such a drawing at any depth.
	directHolds, treeHolds map[string]directoryHold
}

type directoryHold struct {
	Verdict
	// isMoved is set if the held pair has left its style. A copy holds only additions, because a first scan has no order of events.
	isMoved bool
}

// indexDirectories follows the verdicts of the style's known sketches.
func (d *decider) indexDirectories(style *scannedStyle) *directoryIndex {
	index := &directoryIndex{map[string]bool{}, map[string]directoryHold{}, map[string]directoryHold{}}
	hasOwnPair, hasOwnDescendant := map[string]bool{}, map[string]bool{".": true, "/": true}
	for key := range d.state.assignments {
		assignment := d.state.findAssignment(key, style.id)
		if !hasEntered(assignment) {
			continue
		}
		for _, location := range assignment.GetLocations() {
			directory := foldDirectory(location.GetPhotoPath())
			index.isAccepted[directory] = index.isAccepted[directory] || !location.GetIsRelocated() || assignment.GetIsReleased()
			if location.GetIsRelocated() || assignment.GetIsReleased() || assignment.GetIsAbsent() {
				continue
			}
			for hasOwnPair[directory] = true; !hasOwnDescendant[directory]; directory = path.Dir(directory) {
				hasOwnDescendant[directory] = true
			}
		}
	}
	for _, sketch := range style.sketches {
		verdict, last := d.decision.Verdicts[style.Name][sketch.pairIndexes[0]], d.findLastAssignment(sketch.key)
		if verdict.Outcome != Held || (last == nil && verdict.Reason != pb.Reason_REASON_HELD_DIRECTORY) {
			continue
		}
		for _, pairIndex := range sketch.pairIndexes {
			photoPath := style.Pairs[pairIndex].Path
			hold := directoryHold{newVerdict(Held, pb.Reason_REASON_HELD_DIRECTORY, verdict.OtherStyleID, photoPath), last != nil && !d.isScanned(last)}
			directory := foldDirectory(photoPath)
			if !hasOwnPair[directory] && !index.directHolds[directory].isMoved {
				index.directHolds[directory] = hold
			}
			for ; !hasOwnDescendant[directory] && !isSideDirectory(directory); directory = path.Dir(directory) {
				if !index.treeHolds[directory].isMoved {
					index.treeHolds[directory] = hold
				}
			}
		}
	}
	return index
}

// isSideDirectory reports whether directory has all photos of a layout, like photos and styles/NAME/photos.
func isSideDirectory(directory string) bool {
	depth := strings.Count(directory, "/")
	return depth == 0 || (depth <= 2 && getLayoutRoot(directory) != "")
}

// findHold returns the verdict for a new drawing in directory, if that is or lies in a directory of held pairs.
func (i *directoryIndex) findHold(directory string, isAddition bool) (verdict Verdict, isFound bool) {
	hold := i.directHolds[directory]
	for ; !hold.isMoved && directory != path.Dir(directory); directory = path.Dir(directory) {
		if outer, isHeld := i.treeHolds[directory]; isHeld && (outer.isMoved || hold.Outcome != Held) {
			hold = outer
		}
	}
	return hold.Verdict, hold.isMoved || (hold.Outcome == Held && isAddition)
}
