package styles

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/sketchmix/sketchmix/internal/dataset"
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
	// RecordID is random and constant, and WriteCount grows with each change. They show that a backup is an earlier state.
	RecordID   string `json:"record_id"`
	WriteCount uint64 `json:"write_count"`
	// MergedWriteCounts holds, by RecordID, the highest WriteCount of the other records that were merged into this one.
	MergedWriteCounts map[string]uint64 `json:"merged_write_counts,omitempty"`
	// Styles holds the sorted names of the styles to which a pair belongs. Copies can give it several.
	Styles map[uint64][]string `json:"styles"`
	// PairsBySketch holds the content ID of the last used pair with each dataset.IdentifiedPair.SketchID.
	PairsBySketch map[uint64]uint64 `json:"pairs_by_sketch,omitempty"`
	// Holds lists where a pair was last found outside its styles. It then enters no other style until the owner releases it.
	Holds map[uint64][]hold `json:"holds"`
	// HeldCopies lists where copies of a pair have been held, also while they are absent, because they may return edited.
	HeldCopies map[uint64][]hold `json:"held_copies"`
	// HoldingStyles lists the styles that have held a pair since it was last found in one of its own.
	HoldingStyles map[uint64][]holdingStyle `json:"holding_styles"`
	// FrozenPairs holds the pairs without a style that were found in a style around an unmatched line.
	FrozenPairs map[uint64]frozenPair `json:"frozen_pairs"`
	// EmptiedStyles lists the named styles that had a pair when they lost all their pairs, and have had none since.
	EmptiedStyles map[uint64][]string `json:"emptied_styles"`
	// MovedPairs is the set of the pairs in EmptiedStyles that have entered another style, unlike copies that were there before.
	MovedPairs map[uint64]bool `json:"moved_pairs"`
	// AbsentStyles is the set of styles that have been absent from a scan, and have had no pair since.
	AbsentStyles map[string]bool `json:"absent_styles"`
	// TakenLines holds, for each style of DefineStyle, the lines that it took from other definitions. The values are immutable.
	TakenLines map[string]dataset.Definitions `json:"taken_lines"`
	// OriginLines identifies the definitions in TakenLines and OriginPairs by all the lines that they had then, including those that
	// other styles had taken. The values are immutable.
	OriginLines map[string]dataset.Definitions `json:"origin_lines,omitempty"`
	// OriginPairs holds, for each style that took a line, the pairs of the styles from which it took any. The values are immutable.
	OriginPairs map[string]map[string]originPairs `json:"origin_pairs,omitempty"`
}

// hold is a photo that its directory or a definition puts in a style, and that this style does not use.
type hold struct {
	Style string `json:"style"`
	Path  string `json:"path"`
}

func (h hold) getPairingKey() hold { return hold{h.Style, dataset.GetPairingKey(h.Path)} }

type holdingStyle struct {
	Style string `json:"style"`
	Path  string `json:"path"`
	// IsEnclosing is set if the pair was there only because a line of its own style had stopped matching.
	IsEnclosing bool `json:"is_enclosing"`
	// IsCorrectable is set if the pair was at Path while the style there enclosed an unmatched line of its own style. A corrected
	// line that selects Path then takes it back.
	IsCorrectable bool `json:"is_correctable"`
}

// frozenPair names the two styles to which a new pair may belong.
type frozenPair struct {
	Style          string `json:"style"`
	UnmatchedStyle string `json:"unmatched_style"`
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
		FormatVersion: membershipFormatVersion, Styles: map[uint64][]string{}, Holds: map[uint64][]hold{},
		HeldCopies: map[uint64][]hold{}, HoldingStyles: map[uint64][]holdingStyle{}, FrozenPairs: map[uint64]frozenPair{},
		EmptiedStyles: map[uint64][]string{}, AbsentStyles: map[string]bool{}, TakenLines: map[string]dataset.Definitions{},
		MovedPairs: map[uint64]bool{}, MergedWriteCounts: map[string]uint64{}, OriginLines: map[string]dataset.Definitions{},
		OriginPairs: map[string]map[string]originPairs{}, PairsBySketch: map[uint64]uint64{},
	}
}

// cloneMembership also replaces nil maps.
func (m *membership) cloneMembership() *membership {
	clone := newMembership()
	clone.RecordID, clone.WriteCount = m.RecordID, m.WriteCount
	maps.Copy(clone.MergedWriteCounts, m.MergedWriteCounts)
	maps.Copy(clone.Styles, m.Styles)
	maps.Copy(clone.PairsBySketch, m.PairsBySketch)
	maps.Copy(clone.HeldCopies, m.HeldCopies)
	maps.Copy(clone.HoldingStyles, m.HoldingStyles)
	maps.Copy(clone.FrozenPairs, m.FrozenPairs)
	maps.Copy(clone.EmptiedStyles, m.EmptiedStyles)
	maps.Copy(clone.MovedPairs, m.MovedPairs)
	maps.Copy(clone.Holds, m.Holds)
	maps.Copy(clone.AbsentStyles, m.AbsentStyles)
	maps.Copy(clone.TakenLines, m.TakenLines)
	maps.Copy(clone.OriginLines, m.OriginLines)
	maps.Copy(clone.OriginPairs, m.OriginPairs)
	return clone
}

func (m *membership) isEqual(other *membership) bool {
	return maps.EqualFunc(m.Styles, other.Styles, slices.Equal) && maps.EqualFunc(m.Holds, other.Holds, slices.Equal) &&
		maps.EqualFunc(m.HeldCopies, other.HeldCopies, slices.Equal) && maps.EqualFunc(m.HoldingStyles, other.HoldingStyles, slices.Equal) &&
		maps.Equal(m.FrozenPairs, other.FrozenPairs) && maps.EqualFunc(m.EmptiedStyles, other.EmptiedStyles, slices.Equal) &&
		maps.Equal(m.MovedPairs, other.MovedPairs) && maps.Equal(m.AbsentStyles, other.AbsentStyles) &&
		reflect.DeepEqual(m.TakenLines, other.TakenLines) && reflect.DeepEqual(m.OriginLines, other.OriginLines) &&
		reflect.DeepEqual(m.OriginPairs, other.OriginPairs)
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

// countDefaultPairs includes the deleted pairs of the default style, and excludes those that another style holds.
func (m *membership) countDefaultPairs() (pairCount int) {
	for id := range m.Styles {
		if m.hasPair(dataset.DefaultStyle, id) && m.Holds[id] == nil {
			pairCount++
		}
	}
	return pairCount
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
	deleteValues(m.EmptiedStyles, func(_ uint64, name string) bool { return name == styleName })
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

// invalidateOrigins marks the origins in TakenLines whose name now belongs to another definition: one in current and not in previous.
func (m *membership) invalidateOrigins(previous, current dataset.Definitions) {
	newNames := slices.DeleteFunc(slices.Collect(maps.Keys(current)), func(name string) bool { return previous[name] != nil })
	for styleName := range m.TakenLines {
		m.invalidateStyleOrigins(styleName, func(originName string) bool { return containsStyleName(newNames, originName) })
	}
}

// invalidateReplacedOrigins marks the origins of styleName whose name belongs to a definition with none of their OriginLines,
// unless isEdited holds for it. A definition's lines are those in listed, or those in stored if it has no file.
func (m *membership) invalidateReplacedOrigins(
	styleName string, stored, listed dataset.Definitions, isEdited func(originName string, lines []string) bool,
) {
	m.invalidateStyleOrigins(styleName, func(originName string) bool {
		lines := listed[originName]
		if lines == nil {
			lines = stored[originName]
		}
		return lines != nil && !m.hasOriginLine(styleName, originName, lines) && !isEdited(originName, lines)
	})
}

func (m *membership) invalidateStyleOrigins(styleName string, isSelected func(originName string) bool) {
	taken, updated := m.TakenLines[styleName], dataset.Definitions{}
	for _, originName := range slices.Sorted(maps.Keys(taken)) {
		key := originName
		if isSelected(originName) {
			key += earlierStyleSuffix
		}
		updated[key] = slices.Concat(updated[key], taken[originName])
	}
	if origins := maps.Clone(m.OriginPairs[styleName]); origins != nil {
		maps.DeleteFunc(origins, func(originName string, _ originPairs) bool { return isSelected(originName) })
		m.OriginPairs[styleName] = origins
	}
	m.TakenLines[styleName] = updated
}

// recordTakenLines sets TakenLines, OriginLines and OriginPairs for styleName. previous holds the definitions before the lines were taken.
func (m *membership) recordTakenLines(styleName string, taken, previous dataset.Definitions, origins map[string]originPairs) {
	originLines := dataset.Definitions{}
	for originName := range origins {
		if lines := previous[originName]; lines != nil {
			originLines[originName] = slices.Clone(lines)
		}
	}
	for originName := range taken {
		originLines[originName] = slices.Clone(previous[originName])
		for _, otherName := range slices.Sorted(maps.Keys(m.TakenLines)) {
			originLines[originName] = append(originLines[originName], m.TakenLines[otherName][originName]...)
		}
	}
	m.TakenLines[styleName], m.OriginLines[styleName], m.OriginPairs[styleName] = taken, originLines, origins
}

func containsStyleName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(other string) bool { return dataset.IsSameStyleName(other, name) })
}

// deleteValues replaces the lists that have a selected value, and deletes those that become empty.
func deleteValues[V any](lists map[uint64][]V, isSelected func(id uint64, value V) bool) {
	for id, values := range lists {
		if lists[id] = slices.DeleteFunc(slices.Clone(values), func(value V) bool { return isSelected(id, value) }); len(lists[id]) == 0 {
			delete(lists, id)
		}
	}
}

// addValues extends a copy of a list by the values that it lacks.
func addValues[V comparable](lists map[uint64][]V, id uint64, values ...V) {
	for _, value := range values {
		if !slices.Contains(lists[id], value) {
			lists[id] = append(slices.Clip(lists[id]), value)
		}
	}
}

// listReplacedStyles returns the named styles that have none of their earlier pairs, and so are new styles under an old name.
// importedPaths holds the photos of each style's latest revision.
func (m *membership) listReplacedStyles(scanned map[string]scannedStyle, importedPaths map[string]map[string]bool) (names []string) {
	hasPairs := m.listStyleNames()
	for name, current := range scanned {
		isAbsent := m.AbsentStyles[name]
		if name == dataset.DefaultStyle || len(current.pairs) == 0 || (!hasPairs[name] && !isAbsent && len(importedPaths[name]) == 0) {
			continue
		}
		// The pairs of a style that has stayed may all have been edited, and a definition may be changed to other pairs.
		isContinued := func(pair dataset.IdentifiedPair) bool {
			return m.hasPair(name, pair.ContentID) || slices.Contains(m.EmptiedStyles[pair.ContentID], name) ||
				(!isAbsent && isImported(importedPaths[name], pair))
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
// other pair of a style around an unmatched line may be a renamed one of that line. If several styles have such a line, it
// counts as being in two definitions, because it must not take the sharing of the wrong one.
func inferMembership(scanned map[string]scannedStyle, importedPaths map[string]map[string]bool) *membership {
	inferred, unmatchedCount := newMembership(), 0
	for _, current := range scanned {
		if current.hasUnmatchedLine {
			unmatchedCount++
		}
	}
	for name, current := range scanned {
		for _, pair := range current.pairs {
			if isImported(importedPaths[name], pair) {
				inferred.addPair(name, pair.ContentID)
				continue
			}
			hasImporter := false
			for importerName, paths := range importedPaths {
				if isImported(paths, pair) {
					inferred.addPair(importerName, pair.ContentID)
					hasImporter = true
				}
			}
			switch {
			case hasImporter || current.nestedUnmatchedStyle == "" || len(importedPaths[name]) == 0:
			case unmatchedCount > 1:
				inferred.addPair(dataset.ConflictStyle, pair.ContentID)
			default:
				inferred.addPair(current.nestedUnmatchedStyle, pair.ContentID)
			}
		}
	}
	return inferred
}

// releasePairs gives the held pairs at or below paths to the styles that hold them.
func (m *membership) releasePairs(paths dataset.PathSet) {
	isSelected := func(_ uint64, held hold) bool { return len(paths.FindContaining(held.Path)) > 0 }
	for id, holds := range m.Holds {
		for _, held := range holds {
			if isSelected(id, held) {
				m.addPair(held.Style, id)
				m.MovedPairs[id] = true
				delete(m.HoldingStyles, id)
			}
		}
	}
	deleteValues(m.Holds, isSelected)
	deleteValues(m.HeldCopies, isSelected)
}

// isEarlierStateOf is also true for equal states.
func (m *membership) isEarlierStateOf(other *membership) bool {
	writeCount, isKnown := other.listWriteCounts()[m.RecordID]
	return isKnown && m.WriteCount <= writeCount
}

// listWriteCounts returns the version vector of m: by RecordID, the latest state that it includes.
func (m *membership) listWriteCounts() map[string]uint64 {
	writeCounts := map[string]uint64{}
	maps.Copy(writeCounts, m.MergedWriteCounts)
	if m.RecordID != "" {
		writeCounts[m.RecordID] = m.WriteCount
	}
	return writeCounts
}

// addMembership merges another record of the same studio. A pair on which the two disagree belongs to no existing style, so
// only a private one takes it without a release. An earlier state of m adds only the pairs that m lacks.
func (m *membership) addMembership(other *membership) {
	m.mergeMembership(other, other.isEarlierStateOf(m))
}

func (m *membership) mergeMembership(other *membership, isEarlierState bool) {
	for recordID, writeCount := range other.listWriteCounts() {
		if recordID == m.RecordID {
			m.WriteCount = max(m.WriteCount, writeCount)
		} else {
			m.MergedWriteCounts[recordID] = max(m.MergedWriteCounts[recordID], writeCount)
		}
	}
	for id, frozen := range other.FrozenPairs {
		if _, isFrozen := m.FrozenPairs[id]; !isFrozen && m.Styles[id] == nil {
			m.FrozenPairs[id] = frozen
		}
	}
	for id, names := range other.Styles {
		if isEarlierState && m.Styles[id] != nil {
			continue
		}
		addValues(m.Holds, id, other.Holds[id]...)
		addValues(m.HeldCopies, id, other.HeldCopies[id]...)
		addValues(m.HoldingStyles, id, other.HoldingStyles[id]...)
		common := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return m.Styles[id] != nil && !m.hasPair(name, id) })
		if len(common) == 0 && len(names) > 0 {
			common = []string{names[0] + earlierStyleSuffix}
		}
		m.Styles[id] = common
	}
	if !isEarlierState {
		deleteValues(m.EmptiedStyles, func(id uint64, name string) bool {
			return other.Styles[id] != nil && !other.hasPair(name, id) && !slices.Contains(other.EmptiedStyles[id], name)
		})
		maps.Copy(m.MovedPairs, other.MovedPairs)
		maps.Copy(m.AbsentStyles, other.AbsentStyles)
		for styleName, taken := range other.TakenLines {
			m.TakenLines[styleName], m.OriginLines[styleName] = taken, other.OriginLines[styleName]
			delete(m.OriginPairs, styleName) // Either record can be that of an earlier style with this name.
		}
	}
}
