package membership

import (
	"slices"

	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// SelectAbsences returns the part of the restriction that holds whatever the state lacks: the decoded sketches, and the pairs that have
// left a style which continues. isComplete is true if the restriction has nothing else. The result is nil if it would be empty.
func (d *Decision) SelectAbsences() (absences *pb.Change, isComplete bool) {
	absences = &pb.Change{Sketches: d.Restriction.GetSketches()}
	for _, assignment := range d.Restriction.GetAssignments() {
		isEnded := func(style *pb.Style) bool {
			return style.GetIsEnded() && FormatStyleID(style) == assignment.GetStyleId()
		}
		if assignment.GetIsAbsent() && !slices.ContainsFunc(d.Restriction.GetStyles(), isEnded) {
			absences.Assignments = append(absences.Assignments, assignment)
		}
	}
	isComplete = len(d.Restriction.GetStyles())+len(d.WithdrawnStyles) == 0 && len(absences.Assignments) == len(d.Restriction.GetAssignments())
	if len(absences.Sketches)+len(absences.Assignments) == 0 {
		return nil, isComplete
	}
	return absences, isComplete
}
