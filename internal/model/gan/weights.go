package gan

import "slices"

// ReplaceWeights returns a copy of g whose requested blend is weights, which are as in Draw.
func (g *Generator) ReplaceWeights(weights map[string]float64) (*Generator, error) {
	replaced := *g
	replaced.header.Members = slices.Clone(g.header.Members)
	for i, member := range replaced.header.Members {
		replaced.header.Members[i].Weight = weights[member.Label]
	}
	_, err := g.header.resolveWeights(weights)
	return &replaced, err
}
