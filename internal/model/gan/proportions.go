package gan

import "github.com/sketchmix/sketchmix/internal/model/gan/proportion"

// BlendProportions returns the weighted mean of the members' proportions. weights are as in Draw, whose sketches lack them.
func (g *Generator) BlendProportions(weights map[string]float64) (blended proportion.Parameters, err error) {
	resolved, err := g.header.resolveWeights(weights)
	for index, weight := range resolved {
		for term, value := range g.header.Members[index].Proportions.Limit() {
			blended[term] += float64(weight) * value
		}
	}
	return blended, err
}
