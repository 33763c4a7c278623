package drawing

import (
	"maps"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

// styleLimit is what a partner's terms allow at present. The zero value allows everything.
type styleLimit struct {
	terms       *apiv1.Terms
	isWithdrawn bool
}

func (l styleLimit) getMaxShare() float64 {
	if l.isWithdrawn {
		return 0
	}
	return l.terms.GetMaxShare()
}

func (l styleLimit) checkShare(label string, share float64) error {
	if l.isWithdrawn && share > 0 {
		return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_TERMS,
			"%s is no longer shared with this studio, or the agent has been offline for 7 days, and its terms end its use with that; "+
				"leave it out of the blend", label)
	}
	return l.terms.CheckShare(label, share)
}

// WithoutStyles returns a generator that refuses to draw the styles with those labels. It shares the caches of g.
func (g *Generator) WithoutStyles(labels ...string) *Generator {
	limited := *g
	limited.limits = maps.Clone(g.limits)
	for _, label := range labels {
		limited.limits[label] = styleLimit{isWithdrawn: true}
	}
	return &limited
}

// limitDefaultWeights returns nil if the terms allow the default blend. Otherwise the first style, which is the studio's own, takes the
// excess. A share can exceed its terms after a withdrawal, and after another member was dropped.
func (g *Generator) limitDefaultWeights() map[string]float64 {
	var limited map[string]float64
	for _, label := range g.labels {
		if limit, share := g.limits[label], g.defaultWeights[label]; limit.checkShare(label, share) != nil {
			if limited == nil {
				limited = maps.Clone(g.defaultWeights)
			}
			limited[label] = limit.getMaxShare()
			limited[g.labels[0]] += share - limit.getMaxShare()
		}
	}
	return limited
}

func (g *Generator) checkExport() error {
	for _, label := range g.labels {
		if !g.limits[label].terms.IsEmpty() {
			return apiv1.NewRefusal(apiv1.RefusalCode_REFUSAL_CODE_TERMS,
				"the owner of %s does not allow the export of a generator with that style; draw with the mix instead", label)
		}
	}
	return nil
}
