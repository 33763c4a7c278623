package styles

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
)

const (
	membershipFormatVersion = 1
	// earlierStyleSuffix marks the pairs of a style whose name now has other pairs. No style's name has a space, so the result
	// counts as a private style.
	earlierStyleSuffix = " (earlier)"
)

// membership records the style of every pair that a scan has found, by content ID, so that no change of paths or definitions
// can share a pair more widely. It keeps deleted pairs, because they may return. Its slices are replaced and never changed.
type membership struct {
	FormatVersion int `json:"format_version"`
	// Styles holds the sorted names of the styles to which a pair belongs. Copies can give it several.
	Styles map[uint64][]string `json:"styles"`
	// Holds lists where a pair was last found outside its styles. It then enters no other style until the owner releases it.
	Holds map[uint64][]hold `json:"holds"`
	// AbsentStyles is the set of styles that have been absent from a scan, and have had no pair since.
	AbsentStyles map[string]bool `json:"absent_styles"`
	// TakenLines holds, for each style of DefineStyle, the lines that it took from other definitions. The values are immutable.
	TakenLines map[string]dataset.Definitions `json:"taken_lines"`
}

// hold is a photo that its directory or a definition puts in a style, and that this style does not use.
type hold struct {
	Style string `json:"style"`
	Path  string `json:"path"`
}

// newHold makes the path valid UTF-8, which JSON and the local API require.
func newHold(styleName string, pair dataset.IdentifiedPair) hold {
	return hold{styleName, strings.ToValidUTF8(pair.Paths[0], "?")}
}

// scannedStyle is what a scan has found of one style.
type scannedStyle struct {
	pairs                          []dataset.IdentifiedPair
	isDefinition, hasUnmatchedLine bool
	// nestedUnmatchedStyle is as in dataset.Style.GetNestedUnmatchedStyle.
	nestedUnmatchedStyle string
}

func newMembership() *membership {
	return &membership{
		membershipFormatVersion, map[uint64][]string{}, map[uint64][]hold{}, map[string]bool{}, map[string]dataset.Definitions{},
	}
}

// cloneMembership also replaces nil maps.
func (m *membership) cloneMembership() *membership {
	clone := newMembership()
	maps.Copy(clone.Styles, m.Styles)
	maps.Copy(clone.Holds, m.Holds)
	maps.Copy(clone.AbsentStyles, m.AbsentStyles)
	maps.Copy(clone.TakenLines, m.TakenLines)
	return clone
}

func (m *membership) isEqual(other *membership) bool {
	return maps.EqualFunc(m.Styles, other.Styles, slices.Equal) && maps.EqualFunc(m.Holds, other.Holds, slices.Equal) &&
		maps.Equal(m.AbsentStyles, other.AbsentStyles) && reflect.DeepEqual(m.TakenLines, other.TakenLines)
}

// listStyleNames returns the set of styles to which a pair belongs.
func (m *membership) listStyleNames() map[string]bool {
	isListed := map[string]bool{}
	for _, names := range m.Styles {
		for _, name := range names {
			isListed[name] = true
		}
	}
	return isListed
}

func (m *membership) hasPair(styleName string, id uint64) bool {
	return slices.Contains(m.Styles[id], styleName)
}

func (m *membership) isHeld(styleName string, pair dataset.IdentifiedPair) bool {
	return slices.Contains(m.Holds[pair.ContentID], newHold(styleName, pair))
}

func (m *membership) addPair(styleName string, id uint64) {
	if !m.hasPair(styleName, id) {
		m.Styles[id] = slices.Sorted(slices.Values(append(slices.Clip(m.Styles[id]), styleName)))
	}
}

// removeStyle returns the pairs that belonged to the style. Those without another style are then like new pairs.
func (m *membership) removeStyle(styleName string) (ids []uint64) {
	for id, names := range m.Styles {
		if index := slices.Index(names, styleName); index >= 0 {
			m.Styles[id], ids = slices.Concat(names[:index], names[index+1:]), append(ids, id)
			if len(names) == 1 {
				delete(m.Styles, id)
			}
		}
	}
	return ids
}

// assignPairs returns the membership after a scan. A pair that is found outside its styles moves to the new one only if that
// cannot widen its sharing, now or when the owner later shares a style into which it has merely fallen. Otherwise it is held.
// A style around an unmatched line takes no pair, because any may be an edited and renamed one of that line.
func (m *membership) assignPairs(scanned map[string]scannedStyle, sharing *apiv1.Sharing) *membership {
	hasPairs, heldIDs := m.listStyleNames(), map[hold]uint64{}
	for id, holds := range m.Holds {
		for _, held := range holds {
			heldIDs[held] = id
		}
	}
	mustHold := func(styleName string, id uint64) bool {
		return m.Holds[id] != nil || slices.ContainsFunc(m.Styles[id], func(originName string) bool {
			// A definition's pairs fall into the enclosing style at a rename. Only a new style takes them on purpose.
			origin := scanned[originName]
			return consent.IsWider(sharing, styleName, originName) ||
				(origin.isDefinition && (hasPairs[styleName] || origin.hasUnmatchedLine))
		})
	}
	next, found := m.cloneMembership(), newMembership()
	for _, name := range slices.Sorted(maps.Keys(scanned)) {
		for _, pair := range scanned[name].pairs {
			id, location := pair.ContentID, newHold(name, pair)
			editedID, isHeldPath := heldIDs[location]
			switch {
			case m.Styles[id] == nil && isHeldPath:
				next.Styles[id], found.Holds[id] = m.Styles[editedID], append(found.Holds[id], location)
			case m.hasPair(name, id):
				found.addPair(name, id)
			case mustHold(name, id):
				found.Holds[id] = append(found.Holds[id], location)
			case scanned[name].nestedUnmatchedStyle == "":
				found.addPair(name, id)
			}
			delete(next.AbsentStyles, name)
		}
	}
	for id, names := range found.Styles {
		next.Styles[id] = names
		delete(next.Holds, id)
	}
	maps.Copy(next.Holds, found.Holds)
	for name := range hasPairs {
		if _, isPresent := scanned[name]; !isPresent {
			next.AbsentStyles[name] = true
		}
	}
	return next
}

// listReplacedStyles returns the named styles that have none of their earlier pairs, and so are new styles under an old name.
// importedPaths holds the photos of each style's latest revision.
func (m *membership) listReplacedStyles(scanned map[string]scannedStyle, importedPaths map[string]map[string]bool) (names []string) {
	hasPairs := m.listStyleNames()
	for name, current := range scanned {
		if name == dataset.DefaultStyle || len(current.pairs) == 0 || (!hasPairs[name] && len(importedPaths[name]) == 0) {
			continue
		}
		// The pairs of a style that has stayed may all have been edited, and a definition may be changed to other pairs.
		isAbsent := m.AbsentStyles[name]
		isContinued := func(pair dataset.IdentifiedPair) bool {
			return m.hasPair(name, pair.ContentID) || (!isAbsent && isImported(importedPaths[name], pair))
		}
		if (isAbsent || !current.isDefinition) && !slices.ContainsFunc(current.pairs, isContinued) {
			names = append(names, name)
		}
	}
	return names
}

func isImported(paths map[string]bool, pair dataset.IdentifiedPair) bool {
	return paths[pair.Paths[0]] || paths[pair.Paths[1]]
}

// inferMembership returns the first membership of a studio. A pair belongs to the styles that last imported its path. Any
// other pair of a style around an unmatched line may be a renamed one of that line.
func inferMembership(scanned map[string]scannedStyle, importedPaths map[string]map[string]bool) *membership {
	inferred := newMembership()
	for name, current := range scanned {
		for _, pair := range current.pairs {
			if isImported(importedPaths[name], pair) {
				inferred.addPair(name, pair.ContentID)
				continue
			}
			for importerName, paths := range importedPaths {
				if isImported(paths, pair) {
					inferred.addPair(importerName, pair.ContentID)
				}
			}
			if current.nestedUnmatchedStyle != "" && len(importedPaths[name]) > 0 {
				inferred.addPair(current.nestedUnmatchedStyle, pair.ContentID)
			}
		}
	}
	return inferred
}

// releasePairs gives the held pairs at or below paths to the styles that hold them.
func (m *membership) releasePairs(paths dataset.PathSet) {
	for id, holds := range m.Holds {
		m.Holds[id] = slices.DeleteFunc(slices.Clone(holds), func(held hold) bool {
			isSelected := len(paths.FindContaining(held.Path)) > 0
			if isSelected {
				m.addPair(held.Style, id)
			}
			return isSelected
		})
		if len(m.Holds[id]) == 0 {
			delete(m.Holds, id)
		}
	}
}

// addMembership merges another record of the same studio. A pair on which the two disagree belongs to no existing style, so
// only a private one takes it without a release.
func (m *membership) addMembership(other *membership) {
	for id, names := range other.Styles {
		common := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return m.Styles[id] != nil && !m.hasPair(name, id) })
		if len(common) == 0 && len(names) > 0 {
			common = []string{names[0] + earlierStyleSuffix}
		}
		m.Styles[id] = common
	}
	maps.Copy(m.Holds, other.Holds)
	maps.Copy(m.AbsentStyles, other.AbsentStyles)
	maps.Copy(m.TakenLines, other.TakenLines)
}
