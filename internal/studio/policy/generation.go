package policy

// Partners tell a style from the earlier ones of its name only by its higher generation. A home that lacks records cannot count those.

import (
	"slices"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// GetGeneration returns the StyleProfile.generation of the latest style with name, or 0 if there has been none.
func (p *Policy) GetGeneration(name string) uint32 {
	generation, _ := p.traceStyle(name)
	return generation
}

// MayRepeatGeneration reports whether partners could take the style for a withdrawn one of its name, if the home shared it now.
// A style that the coordinator still shares ends no withdrawal.
func (p *Policy) MayRepeatGeneration(name string) bool {
	if name == "" || !p.lacksRecords || !IsPrivate(p.Point.GetSharing(), name) {
		return false
	}
	_, wasShared := p.traceStyle(name)
	return !wasShared
}

func (p *Policy) traceStyle(name string) (generation uint32, wasShared bool) {
	var styleCount uint32
	hasName := func(stated *apiv1.StyleSharing) bool { return stated.GetStyle() == name }
	for _, next := range p.final.steps {
		for _, style := range next.record.GetMembership().GetStyles() {
			if style.GetName() == name && style.GetGeneration() >= styleCount {
				styleCount = style.GetGeneration() + 1
				generation, wasShared = max(generation+1, styleCount), false
			}
		}
		if slices.ContainsFunc(next.record.GetSharing(), hasName) {
			generation = max(generation, next.record.GetMinGeneration())
			// A withdrawal that the home has adopted from the coordinator may be that of a later style of the name.
			wasShared = wasShared && next.record.GetAuthor() != ""
		}
		wasShared = wasShared || !IsPrivate(next.sharing, name)
	}
	return generation, wasShared
}
