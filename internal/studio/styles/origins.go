package styles

// This file identifies, by content, the styles from which DefineStyle has taken pairs.

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

// originPairs holds pairs that belonged to one style, and to no other, before a DefineStyle.
type originPairs struct {
	// TakenPaths holds the photos at or below the new style's paths, by content ID.
	TakenPaths map[uint64][]string `json:"taken_paths,omitempty"`
	// KeptIDs lists the other pairs of a definition that lost a line.
	KeptIDs []uint64 `json:"kept_ids,omitempty"`
}

// collectOriginPairs returns a value of membership.OriginPairs. scanned precedes the new style, whose paths are named.
func (m *membership) collectOriginPairs(
	scanned map[string]scannedStyle, named dataset.PathSet, taken dataset.Definitions,
) map[string]originPairs {
	origins := map[string]originPairs{}
	if len(taken) == 0 {
		return origins
	}
	isTakenFromOtherStyle := newOtherOriginPredicate(taken) // A definition can be newer than scanned.
	for name, current := range scanned {
		origin := originPairs{TakenPaths: map[uint64][]string{}}
		for _, pair := range current.pairs {
			switch id := pair.ContentID; {
			case !slices.Equal(m.Styles[id], []string{name}) || m.Holds[id] != nil || m.HeldCopies[id] != nil:
			case name != dataset.ConflictStyle && isTakenFromOtherStyle(name, pair):
			case len(named.FindContaining(pair.Paths[0]))+len(named.FindContaining(pair.Paths[1])) > 0:
				addValues(origin.TakenPaths, id, newHold(name, pair).Path)
			case taken[name] != nil:
				origin.KeptIDs = append(origin.KeptIDs, id)
			}
		}
		if len(origin.TakenPaths)+len(origin.KeptIDs) > 0 {
			origins[name] = origin
		}
	}
	return origins
}

// newOtherOriginPredicate returns a function that reports whether the longest line of taken that contains pair is not one of styleName.
func newOtherOriginPredicate(taken dataset.Definitions) func(styleName string, pair dataset.IdentifiedPair) bool {
	var lines, originNames []string
	for originName, originLines := range taken {
		lines, originNames = append(lines, originLines...), append(originNames, slices.Repeat([]string{originName}, len(originLines))...)
	}
	paths := dataset.NewPathSet(lines)
	return func(styleName string, pair dataset.IdentifiedPair) bool {
		return slices.ContainsFunc(pair.Paths[:], func(filePath string) bool {
			groups := paths.FindContaining(filePath)
			return len(groups) > 0 && !slices.ContainsFunc(groups[0], func(index int) bool { return originNames[index] == styleName })
		})
	}
}

// findUnmovedPairs returns the earlier style of each pair that scanned has only at the paths at which styleName took it.
func (m *membership) findUnmovedPairs(styleName string, scanned map[string]scannedStyle) map[uint64]string {
	currentPaths := map[uint64][]string{}
	for name, current := range scanned {
		for _, pair := range current.pairs {
			currentPaths[pair.ContentID] = append(currentPaths[pair.ContentID], newHold(name, pair).Path)
		}
	}
	earlierNames := map[uint64]string{}
	for originName, origin := range m.OriginPairs[styleName] {
		for id, takenPaths := range origin.TakenPaths {
			isMoved := slices.ContainsFunc(currentPaths[id], func(photoPath string) bool { return !slices.Contains(takenPaths, photoPath) })
			if originName != styleName && currentPaths[id] != nil && !isMoved {
				earlierNames[id] = originName
			}
		}
	}
	return earlierNames
}

// isEditedOrigin reports whether the definition originName, with lines and pairs, is the origin of styleName although it has none of
// its OriginLines: it has all of the pairs that the origin kept, or is the definition from which another style took one of those lines.
func (m *membership) isEditedOrigin(styleName, originName string, lines []string, pairs []dataset.IdentifiedPair) bool {
	for otherName, taken := range m.TakenLines {
		if m.hasOriginLine(styleName, originName, taken[originName]) && m.hasOriginLine(otherName, originName, lines) {
			return true
		}
	}
	isPresent := map[uint64]bool{}
	for _, pair := range pairs {
		isPresent[pair.ContentID] = true
	}
	keptIDs := m.OriginPairs[styleName][originName].KeptIDs
	missingIDs := slices.DeleteFunc(slices.Clone(keptIDs), func(id uint64) bool { return isPresent[id] })
	return len(keptIDs) > 0 && len(missingIDs) == 0
}

// invalidateAmbiguousOrigins marks each origin whose pairs styleName holds, if a line that it kept is not in its file or is also
// in another one, according to listed. The definition of that name can then be a replacement, for which nobody has released them.
func (m *membership) invalidateAmbiguousOrigins(styleName string, listed dataset.Definitions) {
	hasHeldPair := map[string]bool{}
	for id, holds := range m.Holds {
		if slices.ContainsFunc(holds, func(held hold) bool { return held.Style == styleName }) {
			for _, originName := range m.Styles[id] {
				hasHeldPair[originName] = true
			}
		}
	}
	m.invalidateStyleOrigins(styleName, func(originName string) bool {
		if !hasHeldPair[originName] || listed[originName] == nil || m.TakenLines[styleName][originName] == nil {
			return false
		}
		keptLines := slices.Clone(m.OriginLines[styleName][originName])
		for _, taken := range m.TakenLines {
			keptLines = slices.DeleteFunc(keptLines, dataset.NewPathSet(taken[originName]).HasPath)
		}
		for name, lines := range listed {
			paths := dataset.NewPathSet(lines)
			if slices.ContainsFunc(keptLines, func(line string) bool { return paths.HasPath(line) != (name == originName) }) {
				return true
			}
		}
		return false
	})
}

func (m *membership) hasOriginLine(styleName, originName string, lines []string) bool {
	return slices.ContainsFunc(lines, dataset.NewPathSet(m.OriginLines[styleName][originName]).HasPath)
}
