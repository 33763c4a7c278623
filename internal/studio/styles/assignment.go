package styles

// This file decides to which styles the pairs of a scan belong.

import (
	"maps"
	"slices"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/studio/consent"
)

// assignment holds the inputs and results of one assignPairs.
type assignment struct {
	// found has the styles and holds of the scanned pairs only.
	previous, found, next *membership
	scanned               map[string]scannedStyle
	sharing               *apiv1.Sharing
	// hasPairs is the result of previous.listStyleNames.
	hasPairs map[string]bool
	// heldIDs maps the pairing key of a location to the pair that was held there.
	heldIDs map[hold]uint64
	// scannedIDs is the cache of isScannedIn.
	scannedIDs map[string]map[uint64]bool
}

// assignPairs returns the membership after a scan. A pair that is found outside its styles moves to the new one only if that
// cannot widen its sharing, now or when the owner later shares a style into which it has merely fallen. Otherwise it is held.
// A style around an unmatched line takes no unknown pair, because any may be an edited and renamed one of that line.
func (m *membership) assignPairs(scanned map[string]scannedStyle, sharing *apiv1.Sharing) *membership {
	a := &assignment{
		m, newMembership(), m.cloneMembership(), scanned, sharing, m.listStyleNames(), map[hold]uint64{}, map[string]map[uint64]bool{},
	}
	for _, holdsByID := range []map[uint64][]hold{m.HeldCopies, m.Holds} {
		for id, holds := range holdsByID {
			for _, held := range holds {
				a.heldIDs[held.getPairingKey()] = id
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(scanned)) {
		for _, pair := range scanned[name].pairs {
			a.assignPair(name, pair)
			delete(a.next.AbsentStyles, name)
		}
	}
	a.recordFoundPairs()
	for name := range a.hasPairs {
		if _, isPresent := scanned[name]; !isPresent {
			a.next.AbsentStyles[name] = true
		}
	}
	return a.next
}

func (a *assignment) assignPair(name string, pair dataset.IdentifiedPair) {
	previous, id, location := a.previous, pair.ContentID, newHold(name, pair)
	editedID, isHeldPath := a.heldIDs[location.getPairingKey()]
	frozen, isFrozen := previous.FrozenPairs[id]
	isKnown, isHeld := previous.Styles[id] != nil, false
	sketchStyles := previous.Styles[previous.PairsBySketch[pair.SketchID]]
	switch {
	case name == dataset.ConflictStyle && slices.ContainsFunc(previous.Styles[id], a.isDefinition):
		return // The pair keeps its definition until one of the two lines is removed.
	case !isKnown && isHeldPath:
		a.next.Styles[id], isHeld = previous.Styles[editedID], true
		addValues(a.next.HoldingStyles, id, previous.HoldingStyles[editedID]...)
	case !isKnown && isFrozen && name != frozen.Style && a.isUnsafeMove(frozen.Style, name):
		a.next.Styles[id], isHeld = []string{frozen.Style + earlierStyleSuffix}, true
	case !isKnown && a.scanned[name].nestedUnmatchedStyle != "":
		a.next.FrozenPairs[id] = frozenPair{name, a.scanned[name].nestedUnmatchedStyle}
		return
	case !isKnown && !slices.Contains(sketchStyles, name) &&
		slices.ContainsFunc(sketchStyles, func(originName string) bool { return consent.IsWider(a.sharing, name, originName) }):
		a.next.Styles[id], isHeld = sketchStyles, true
	case previous.hasPair(name, id):
		var holdingName string
		if holdingName, isHeld = a.findBlockingStyle(location, id); isHeld {
			a.next.Styles[id] = []string{holdingName + earlierStyleSuffix}
		}
	case previous.Holds[id] != nil:
		isHeld = true
	case slices.Contains(previous.EmptiedStyles[id], name):
		// The style has returned, unless the pair has only fallen out of a definition, or is a copy from a less widely shared
		// style that it has entered since.
		isHeld = slices.ContainsFunc(previous.Styles[id], func(originName string) bool {
			isDefinition := a.isDefinition(originName) || originName == dataset.ConflictStyle
			if !a.isScannedIn(originName, id) {
				return isDefinition
			}
			return (isDefinition || previous.MovedPairs[id]) && consent.IsWider(a.sharing, name, originName)
		})
	default:
		isHeld = slices.ContainsFunc(previous.Styles[id], func(originName string) bool { return a.isUnsafeMove(originName, name) })
	}
	if isHeld {
		a.found.Holds[id] = append(a.found.Holds[id], location)
	} else {
		a.found.addPair(name, id)
		a.next.PairsBySketch[pair.SketchID] = id
	}
}

func (a *assignment) isDefinition(name string) bool { return a.scanned[name].isDefinition }

// isUnsafeMove reports whether a pair of the style originName needs a release to enter the style name.
func (a *assignment) isUnsafeMove(originName, name string) bool {
	// A definition's pairs fall into the enclosing style at a rename. Only a new style takes them on purpose.
	origin, target := a.scanned[originName], a.scanned[name]
	if originName == dataset.ConflictStyle && (!target.isDefinition || target.nestedUnmatchedStyle != "") {
		return true
	}
	return consent.IsWider(a.sharing, name, originName) || (origin.isDefinition && (a.hasPairs[name] || origin.hasUnmatchedLine))
}

// findBlockingStyle returns a style that has held the pair, and from which it must not return to its own style at location: the
// owner had moved it to a less widely shared style, or a rename has made it fall out of that style.
func (a *assignment) findBlockingStyle(location hold, id uint64) (holdingName string, isFound bool) {
	name := location.Style
	for _, holding := range a.previous.HoldingStyles[id] {
		hasFallen := a.scanned[holding.Style].hasUnmatchedLine && a.scanned[name].nestedUnmatchedStyle != ""
		isCorrected := holding.IsCorrectable && holding.Path == location.Path
		if hasFallen || (!holding.IsEnclosing && !isCorrected && consent.IsWider(a.sharing, name, holding.Style)) {
			return holding.Style, true
		}
	}
	return "", false
}

func (a *assignment) isScannedIn(name string, id uint64) bool {
	if a.scannedIDs[name] == nil {
		a.scannedIDs[name] = map[uint64]bool{}
		for _, pair := range a.scanned[name].pairs {
			a.scannedIDs[name][pair.ContentID] = true
		}
	}
	return a.scannedIDs[name][id]
}

// isEnclosingStyle reports whether a pair can be in the style name merely because a line of its own style matches nothing.
func (a *assignment) isEnclosingStyle(name string, id uint64) bool {
	current := a.scanned[name]
	return current.nestedUnmatchedStyle != "" && slices.ContainsFunc(a.previous.Styles[id], func(originName string) bool {
		return a.scanned[originName].hasUnmatchedLine && (!current.isDefinition || current.nestedUnmatchedStyle == originName)
	})
}

// recordHoldingStyle adds held to the pair's HoldingStyles in next.
func (a *assignment) recordHoldingStyle(id uint64, held hold) {
	isEnclosing, holdings := a.isEnclosingStyle(held.Style, id), slices.Clone(a.next.HoldingStyles[id])
	isCorrectable := isEnclosing || slices.ContainsFunc(holdings, func(holding holdingStyle) bool {
		return holding.IsCorrectable && holding.Path == held.Path
	})
	// A later change of the lines does not change why the pair came to this location.
	if !slices.Contains(a.previous.Holds[id], held) || holdings == nil {
		addValues(a.next.HoldingStyles, id, holdingStyle{held.Style, held.Path, isEnclosing, isCorrectable})
		return
	}
	for index, holding := range holdings {
		if isEnclosing && holding.Style == held.Style && holding.Path == held.Path {
			holdings[index].IsCorrectable = true
		}
	}
	a.next.HoldingStyles[id] = holdings
}

// recordFoundPairs applies found to next.
func (a *assignment) recordFoundPairs() {
	next := a.next
	deleteValues(next.EmptiedStyles, func(_ uint64, name string) bool { return len(a.scanned[name].pairs) > 0 })
	deleteValues(next.HeldCopies, func(id uint64, held hold) bool { return a.found.hasPair(held.Style, id) })
	for id, names := range a.found.Styles {
		for _, name := range a.previous.Styles[id] {
			if name != dataset.DefaultStyle && len(a.scanned[name].pairs) == 0 && !strings.HasSuffix(name, earlierStyleSuffix) {
				addValues(next.EmptiedStyles, id, name)
			}
		}
		if slices.ContainsFunc(names, func(name string) bool { return !a.previous.hasPair(name, id) }) {
			next.MovedPairs[id] = true
		}
		next.Styles[id] = names
		delete(next.Holds, id)
		delete(next.HoldingStyles, id)
	}
	for id, holds := range a.found.Holds {
		if next.Holds[id] = holds; a.found.Styles[id] != nil {
			addValues(next.HeldCopies, id, holds...)
			continue
		}
		for _, held := range holds {
			a.recordHoldingStyle(id, held)
		}
	}
	maps.DeleteFunc(next.MovedPairs, func(id uint64, _ bool) bool { return next.EmptiedStyles[id] == nil })
	maps.DeleteFunc(next.FrozenPairs, func(id uint64, _ frozenPair) bool { return next.Styles[id] != nil })
}
