package membership

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
)

// identifyStyles gives each style its ID, and records the new, changed and ended ones.
func (d *decider) identifyStyles(styles []*scannedStyle) {
	usages := map[string]styleUsage{}
	for _, assignments := range d.state.assignments {
		for _, assignment := range assignments {
			if usage := usages[assignment.GetStyleId()]; assignment.GetStatus() == statusAssigned && !usage.hasSketch {
				usages[assignment.GetStyleId()] = styleUsage{hadSketch: true, hasSketch: isInUse(assignment)}
			}
		}
	}
	for _, style := range styles {
		record := proto.CloneOf(d.state.findLiveStyle(d.state.findStyleID(style.Name)))
		isAdded := style.Name != "" && style.Name == d.scan.Command.AddedStyle
		if record == nil || isAdded || (usages[FormatStyleID(record)].hadSketch && d.isReplaced(record, style)) {
			record = d.createStyle(style, isAdded)
		}
		record.IsDefinition, record.Lines = style.IsDefinition, ConvertLines[[]byte](style.Lines)
		d.recordStyle(record)
		style.id = FormatStyleID(record)
		style.sharing, style.styleUsage, d.stylesByID[style.id] = d.getSharing(style.id), usages[style.id], style
	}
	for _, name := range slices.Sorted(maps.Keys(d.state.stylesByName)) {
		if styleID := d.state.findStyleID(name); styleID != "" && d.stylesByID[styleID] == nil {
			record := proto.CloneOf(d.state.stylesByID[styleID])
			if record.Lines = nil; name != "" && name == d.scan.Command.RemovedStyle {
				record.IsEnded, d.decision.WithdrawnStyles = true, append(d.decision.WithdrawnStyles, name)
			}
			d.recordStyle(record)
		}
	}
}

func (d *decider) createStyle(style *scannedStyle, isAdded bool) *pb.Style {
	record := &pb.Style{Name: style.Name}
	if previous := d.state.stylesByName[style.Name]; previous != nil {
		record.Generation = previous.GetGeneration() + 1
	}
	if isAdded {
		record.Generation = max(record.GetGeneration(), d.scan.Command.MinGeneration)
	}
	if isAdded || record.GetGeneration() > 0 {
		d.decision.WithdrawnStyles = append(d.decision.WithdrawnStyles, style.Name)
	}
	if style.IsDefinition {
		record.InitialSharing = d.scan.Sharing
	}
	if taken := d.scan.Command.TakenLines; isAdded {
		for _, name := range slices.Sorted(maps.Keys(taken)) {
			record.TakenLines = append(record.TakenLines, &pb.TakenLines{StyleId: d.state.findStyleID(name), Lines: ConvertLines[[]byte](taken[name])})
		}
	}
	return record
}

func (d *decider) recordStyle(record *pb.Style) {
	if !proto.Equal(record, d.state.stylesByID[FormatStyleID(record)]) {
		d.decision.Restriction.Styles = append(d.decision.Restriction.Styles, record)
		d.builder.putStyle(record)
	}
}

// isReplaced reports whether a named style has pairs, but none of the sketches, paths and lines of record. For a shared style, that is
// undecided while a pair may still be decoded.
func (d *decider) isReplaced(record *pb.Style, style *scannedStyle) bool {
	styleID := FormatStyleID(record)
	isAssigned := func(sketch *scannedSketch) bool {
		return hasEntered(d.state.findAssignment(sketch.key, styleID))
	}
	if style.Name == "" || len(style.sketches) == 0 || slices.ContainsFunc(style.sketches, isAssigned) {
		return false
	}
	isPrevious := map[string]bool{}
	for _, line := range record.GetLines() {
		isPrevious[string(line)] = true
	}
	for _, key := range d.state.listKeysInUse(style.Name) {
		for _, location := range d.state.findAssignment(key, styleID).GetLocations() {
			isPrevious[foldPath(location.GetPhotoPath())] = true
		}
	}
	if slices.ContainsFunc(style.Lines, func(line string) bool { return isPrevious[line] }) ||
		slices.ContainsFunc(style.Pairs, func(pair Pair) bool { return isPrevious[foldPath(pair.Path)] }) {
		return false
	}
	style.mayBeReplaced = d.getSharing(styleID).IsShared() &&
		(style.UnreadableDirectory != "" || slices.ContainsFunc(style.Pairs, func(pair Pair) bool { return pair.IsPending || pair.IsUnreadable }))
	return !style.mayBeReplaced
}
