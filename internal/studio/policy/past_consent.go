package policy

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// WasEverShared reports whether any record of the home has shared style with studio. That includes a widening that a rollback has lost.
func (p *Policy) WasEverShared(style, studio string) bool {
	for _, record := range p.Records {
		for _, stated := range record.GetSharing() {
			if record.GetKind() != policypb.Kind_KIND_RESTRICTION && stated.GetStyle() == style && stated.GetSharing().IsSharedWith(studio) {
				return true
			}
		}
	}
	return slices.ContainsFunc(p.consents, func(past step) bool { return past.sharing.FindStyle(style).IsSharedWith(studio) })
}
