package membership

// This file applies `style add` to the pairs that the log knows, for a home that cannot scan for the studio.

import (
	"maps"
	"slices"

	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// DecideDefinition is Decide for a scan without styles whose command adds one. definitions has the lines after that command, and photoPaths
// the new style's photos. The result has no widening, and changes only the sketches that have one of those photos. The next scan adds the
// pairs that the log lacks.
func DecideDefinition(state *State, scan Scan, definitions map[string][]string, photoPaths []string) *Decision {
	isAddedPath, isMovedSketch := map[string]bool{}, map[sketchKey]bool{}
	for _, photoPath := range photoPaths {
		isAddedPath[foldPath(photoPath)] = true
	}
	pairsByStyle := map[string][]Pair{}
	for name := range definitions {
		pairsByStyle[name] = nil
	}
	for _, key := range slices.Sorted(maps.Keys(state.assignments)) {
		for _, assignment := range state.assignments[key] {
			name, isLive := state.GetStyleName(assignment.GetStyleId())
			if !isLive || assignment.GetIsAbsent() {
				continue
			}
			for _, location := range assignment.GetLocations() {
				pair := Pair{Path: location.GetPhotoPath(), ContentID: location.GetContentId(), PhotoDigest: string(location.GetPhotoDigest())}
				if key.isDigest() {
					pair.SketchDigest = string(key)
				}
				styleName := name
				if isAddedPath[foldPath(pair.Path)] {
					styleName, isMovedSketch[key] = scan.Command.AddedStyle, true
				}
				pairsByStyle[styleName] = append(pairsByStyle[styleName], pair)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(pairsByStyle)) {
		isDefinition := definitions[name] != nil || state.stylesByName[name].GetIsDefinition()
		scan.Styles = append(scan.Styles, Style{Name: name, Pairs: pairsByStyle[name], IsDefinition: isDefinition, Lines: definitions[name]})
	}
	decision := Decide(state, &scan)
	decision.Widenings, decision.Verdicts = nil, nil
	decision.Restriction.Assignments = slices.DeleteFunc(decision.Restriction.Assignments, func(assignment *pb.Assignment) bool {
		return !isMovedSketch[sketchKey(assignment.GetSketch())]
	})
	return decision
}
