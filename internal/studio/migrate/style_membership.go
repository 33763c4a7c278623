package migrate

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset/pairfiles"
	"github.com/sketchmix/sketchmix/internal/studio/membership"
	pb "github.com/sketchmix/sketchmix/internal/studio/membership/membershippb"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
	"github.com/sketchmix/sketchmix/internal/studio/records"
)

const (
	// The identity directory has each of these files, and the state directory a copy.
	membershipFile, definitionsFile = "/style-membership.json", "/style-definitions.json"
	// earlierStyleSuffix marks a style whose name another one has taken.
	earlierStyleSuffix = " (earlier)"
)

type oldHold struct {
	Style string `json:"style"`
	Path  string `json:"path"`
	// IsCorrectable is set if the pair was in Style only because a line of its own style had stopped matching.
	IsCorrectable bool `json:"is_correctable"`
}

// oldMembership is the record of release 88e3997. Its pairs are by content ID.
type oldMembership struct {
	RecordID      string               `json:"record_id"`
	WriteCount    uint64               `json:"write_count"`
	Styles        map[uint64][]string  `json:"styles"`
	EmptiedStyles map[uint64][]string  `json:"emptied_styles"`
	Holds         map[uint64][]oldHold `json:"holds"`
	HeldCopies    map[uint64][]oldHold `json:"held_copies"`
	HoldingStyles map[uint64][]oldHold `json:"holding_styles"`
	FrozenPairs   map[uint64]oldHold   `json:"frozen_pairs"`
	AbsentStyles  map[string]bool      `json:"absent_styles"`
	// TakenLines and OriginPairs are by the style of a `style add`, and then by the style from which that took them.
	TakenLines  map[string]pairfiles.Definitions `json:"taken_lines"`
	OriginPairs map[string]map[string]struct {
		TakenPaths map[uint64][]string `json:"taken_paths"`
	} `json:"origin_pairs"`
	// Definitions is from definitionsFile.
	Definitions pairfiles.Definitions `json:"definitions"`
}

// readOldMembership returns the later of a home's two copies, or their intersection if they have no order. isLost is set if a
// file is damaged and has no intact copy.
func readOldMembership(home string) (merged *oldMembership, isLost bool, err error) {
	const membershipVersion, definitionsVersion = 1, 2
	var copies [2]oldMembership
	var hasDamagedPairs, hasDamagedLines bool
	for index, directory := range []string{"identity", "state"} {
		var lines oldMembership
		pairsErr := readOldFile(home, directory+membershipFile, membershipVersion, &copies[index])
		linesErr := readOldFile(home, directory+definitionsFile, definitionsVersion, &lines)
		if isDamaged(pairsErr) {
			copies[index], hasDamagedPairs, pairsErr = oldMembership{}, true, nil
		}
		if isDamaged(linesErr) {
			lines, hasDamagedLines, linesErr = oldMembership{}, true, nil
		}
		copies[index].Definitions, err = lines.Definitions, errors.Join(err, pairsErr, linesErr)
	}
	merged, other := &copies[0], &copies[1]
	if other.Styles != nil && (merged.Styles == nil || other.WriteCount > merged.WriteCount) {
		merged, other = other, merged
	}
	if merged.Definitions == nil {
		merged.Definitions = other.Definitions
	}
	if other.Styles != nil && other.RecordID != merged.RecordID {
		merged.restrictTo(other)
	}
	return merged, (hasDamagedPairs && merged.Styles == nil) || (hasDamagedLines && merged.Definitions == nil), err
}

// restrictTo keeps the lines of both records, and gives a pair on which they disagree to no existing style.
func (m *oldMembership) restrictTo(other *oldMembership) {
	for name, lines := range other.Definitions {
		m.Definitions[name] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.Definitions[name], lines))))
	}
	for id, names := range other.Styles {
		common := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return m.Styles[id] != nil && !slices.Contains(m.Styles[id], name) })
		if m.Styles[id] = common; len(common) == 0 {
			m.Styles[id] = []string{earlierStyleSuffix}
		}
	}
}

// membershipConverter builds the change that gives each pair its earlier styles.
type membershipConverter struct {
	styles      map[string]*pb.Style
	assignments []*pb.Assignment
}

// getStyle maps all styles with earlierStyleSuffix to one that has ended.
func (c *membershipConverter) getStyle(name string) *pb.Style {
	isEnded := strings.HasSuffix(name, earlierStyleSuffix)
	if isEnded {
		name = "(unknown)"
	}
	c.styles[name] = cmp.Or(c.styles[name], &pb.Style{Name: name, IsEnded: isEnded})
	return c.styles[name]
}

func (c *membershipConverter) addAssignment(id uint64, styleName string, status pb.Status, photoPaths ...string) *pb.Assignment {
	assignment := &pb.Assignment{Sketch: membership.EncodeContentID(id), StyleId: membership.FormatStyleID(c.getStyle(styleName)), Status: status}
	for _, photoPath := range photoPaths {
		assignment.Locations = append(assignment.Locations, &pb.Location{PhotoPath: photoPath, ContentId: id})
	}
	c.assignments = append(c.assignments, assignment)
	return assignment
}

// convertPair adds a pair's assignments in the order in which it has entered their styles.
func (c *membershipConverter) convertPair(old *oldMembership, id uint64) {
	names := old.Styles[id]
	earlierNames := slices.Clone(old.EmptiedStyles[id])
	for _, name := range names {
		for _, originName := range slices.Sorted(maps.Keys(old.OriginPairs[name])) {
			if old.OriginPairs[name][originName].TakenPaths[id] != nil {
				earlierNames = append(earlierNames, originName)
			}
		}
	}
	for _, name := range earlierNames {
		c.addAssignment(id, name, pb.Status_STATUS_ASSIGNED, "").IsAbsent = true
	}
	for _, name := range names {
		c.addAssignment(id, name, pb.Status_STATUS_ASSIGNED, "").IsAbsent = old.AbsentStyles[name]
	}
	// The owner may have moved the pair to a less widely shared style, so it returns to a shared one only with a release.
	if slices.ContainsFunc(old.HoldingStyles[id], func(holding oldHold) bool { return !holding.IsCorrectable }) {
		c.addAssignment(id, earlierStyleSuffix, pb.Status_STATUS_ASSIGNED).IsAbsent = true
	}
	for _, held := range slices.Concat(old.HeldCopies[id], old.Holds[id]) {
		hold := c.addAssignment(id, held.Style, pb.Status_STATUS_HELD, held.Path)
		hold.Reason, hold.OriginStyleId = pb.Reason_REASON_OTHER_STYLE, membership.FormatStyleID(c.getStyle(append(names, earlierStyleSuffix)[0]))
	}
}

// migrateMembership assigns the pairs by their old IDs, which each keeps until it is decoded. Without a membership, a pair belongs
// to the styles that last imported it.
func migrateMembership(home string, batch *records.Batch) error {
	old, isLost, readErr := readOldMembership(home)
	histories, err := readOldHistories(home)
	if err := errors.Join(readErr, err); err != nil {
		return err
	}
	c := &membershipConverter{styles: map[string]*pb.Style{}}
	for name, lines := range old.Definitions {
		c.getStyle(name).IsDefinition, c.getStyle(name).Lines = true, membership.ConvertLines[[]byte](lines)
		for _, originName := range slices.Sorted(maps.Keys(old.TakenLines[name])) {
			c.getStyle(name).TakenLines = append(c.getStyle(name).TakenLines, &pb.TakenLines{
				StyleId: membership.FormatStyleID(c.getStyle(originName)), Lines: membership.ConvertLines[[]byte](old.TakenLines[name][originName]),
			})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(old.FrozenPairs)) {
		c.addAssignment(id, old.FrozenPairs[id].Style, pb.Status_STATUS_WAITING)
	}
	for _, id := range slices.Sorted(maps.Keys(old.Styles)) {
		c.convertPair(old, id)
	}
	for _, name := range slices.Sorted(maps.Keys(histories)) {
		if pairs := histories[name].latestPairs; old.Styles == nil {
			for _, id := range slices.Sorted(maps.Keys(pairs)) {
				c.addAssignment(id, name, pb.Status_STATUS_ASSIGNED, pairs[id]...)
			}
		}
	}
	if len(c.styles) == 0 {
		return nil
	}
	change := &pb.Change{Assignments: c.assignments, HoldsAdditions: &isLost}
	for _, name := range slices.Sorted(maps.Keys(c.styles)) {
		change.Styles = append(change.Styles, c.styles[name])
	}
	// Only one baseline applies, but the holds of an old backup must apply too.
	holds := slices.DeleteFunc(slices.Clone(c.assignments), func(assignment *pb.Assignment) bool { return assignment.GetStatus() != pb.Status_STATUS_HELD })
	if len(holds) > 0 {
		err = putDecision(batch, &policypb.Record{Kind: policypb.Kind_KIND_RESTRICTION, Membership: &pb.Change{Assignments: holds}})
	}
	baseline := &policypb.Record{Kind: policypb.Kind_KIND_BASELINE, BaselineName: "membership", Membership: change}
	if baseline.Order = 2*old.WriteCount + 1; !isBackup(batch) { // The record with more writes applies, and otherwise the home's.
		baseline.Order++
	}
	return errors.Join(err, putDecision(batch, baseline))
}
