package policy

// A consent names a style by its name alone. This file keeps a merge from applying it to a later style of that name, which its writer lacked.

import (
	"maps"
	"slices"
	"strings"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy/policypb"
)

// CountStatedStyles returns the Record.style_counts of a widening that creates no style.
func (p *Policy) CountStatedStyles(widening *policypb.Record) (styleCounts []uint32) {
	for _, stated := range widening.GetSharing() {
		styleCounts = append(styleCounts, p.Membership.CountStyles(stated.GetStyle()))
	}
	return styleCounts
}

// RepeatsEnforcedSharing returns the Record.repeats_enforced_sharing of a widening.
func (p *Policy) RepeatsEnforcedSharing(widening *policypb.Record) bool {
	return p.lacksRecords && len(widening.GetSharing()) > 0 && !slices.ContainsFunc(widening.GetSharing(), func(stated *apiv1.StyleSharing) bool {
		return AllowsMore(ExtractStyle(p.Point.GetSharing(), stated.GetStyle()), stated.GetSharing())
	})
}

// findReplacementLimits returns the styles whose latest widenings concern an earlier style of their name, each with its consent without those.
func (p *Policy) findReplacementLimits() map[string]*apiv1.Sharing {
	limits, previous := map[string]*apiv1.Sharing{}, &apiv1.Sharing{}
	for _, next := range p.consents {
		for index, stated := range next.record.GetSharing() {
			style, styleCounts := stated.GetStyle(), next.record.GetStyleCounts()
			isReplaced := index < len(styleCounts) && styleCounts[index] > 0 && styleCounts[index] < p.Membership.CountStyles(style)
			switch {
			case isReplaced && next.record.GetRepeatsEnforcedSharing(): // The later style had that consent, so its limit is unchanged.
			case isReplaced && limits[style] != nil:
				limits[style] = apiv1.IntersectSharing(limits[style], ExtractStyle(previous, style))
			case isReplaced:
				limits[style] = ExtractStyle(previous, style)
			case next.record.GetKind() != policypb.Kind_KIND_RESTRICTION:
				delete(limits, style)
			}
		}
		previous = next.sharing
	}
	return limits
}

// BuildReplacementRestriction returns the restriction to the result of findReplacementLimits, or nil if the consent allows no more.
func (p *Policy) BuildReplacementRestriction() *policypb.Record {
	limits, restriction, subjects := p.findReplacementLimits(), &policypb.Record{}, []string{}
	for _, style := range slices.Sorted(maps.Keys(limits)) {
		if own := ExtractStyle(p.Sharing, style); isWiderConsent(own, limits[style]) {
			restriction.Sharing = append(restriction.Sharing, &apiv1.StyleSharing{Style: style, Sharing: limits[style]})
			subjects = append(subjects, DescribeStyle(style))
		}
	}
	if len(subjects) == 0 {
		return nil
	}
	restriction.Summary = "undid the wider sharing of " + strings.Join(subjects, ", ") + ", which concerned an earlier style of that name"
	return restriction
}
