package policy

// Partners tell a style from the earlier ones of its name only by its higher generation. A home that lacks records cannot count those.

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// GetGeneration returns the StyleProfile.generation of the latest style with name, or 0 if there has been none.
func (p *Policy) GetGeneration(name string) uint32 {
	generation, _ := p.traceStyle(name)
	sharedGeneration, _ := p.findStoredSample(name)
	return max(generation, sharedGeneration)
}

// MayRepeatGeneration reports whether partners could take the style for another one of its name, if the owner shared or confirmed it now.
// That one is either withdrawn, or still shared and possibly with other pairs.
func (p *Policy) MayRepeatGeneration(name string) bool {
	if name == "" || !p.lacksRecords {
		return false
	}
	_, isChecked := p.traceStyle(name)
	return !isChecked && (IsPrivate(p.Point.GetSharing(), name) || !p.hasSharedPairs(name))
}

// traceStyle sets isChecked if the owner has shared or confirmed the style after the last record that the home lacks. That decision has
// raised the generation if necessary.
func (p *Policy) traceStyle(name string) (generation uint32, isChecked bool) {
	var styleCount uint32
	hasName := func(stated *apiv1.StyleSharing) bool { return stated.GetStyle() == name }
	for index, next := range p.final.steps {
		for _, style := range next.record.GetMembership().GetStyles() {
			if style.GetName() == name && style.GetGeneration() >= styleCount {
				styleCount = style.GetGeneration() + 1
				generation, isChecked = max(generation+1, styleCount), false
			}
		}
		if slices.ContainsFunc(next.record.GetSharing(), hasName) || slices.Contains(next.record.GetConfirmation().GetStyles(), name) {
			generation = max(generation, next.record.GetMinGeneration())
			// A withdrawal that the home has adopted from the coordinator may be that of a later style of the name.
			isChecked = (isChecked && next.record.GetAuthor() != "") ||
				(next.record.GetKind() == policypb.Kind_KIND_WIDENING && index >= p.outdatedStepCount)
		}
	}
	return generation, isChecked
}
