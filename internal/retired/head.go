package retired

import (
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/retired/nn"
)

const (
	// projectionSize is the number of values that a head keeps of a layer's momentCount moments in one region.
	projectionSize = momentCount / 2
	// overlapWeight is the energy weight of the regions that overlap the distance bands.
	overlapWeight = 0.25
)

// getHeadLength returns the number of values in a head, which is a studio's style as the discriminator describes it.
// A head holds the shape [projected moment][region] for each layer, and then the evidence of each region.
func (c *Config) getHeadLength() (length int) {
	for _, layer := range c.listTrunkLayers() {
		length += projectionSize * layer.regionCount
	}
	return length + regionCount
}

// projector maps the moments of each region to half as many values, so that no moment can be read from a head.
type projector struct {
	projections []*nn.Projection // By layer.
	projected   []nn.Vector
}

func newProjector(layerCount int, mixSeed uint64) *projector {
	p, random := &projector{projected: make([]nn.Vector, projectionSize*regionCount/nn.BatchSize)}, rand.New(rand.NewPCG(mixSeed, 0))
	for range layerCount {
		p.projections = append(p.projections, nn.NewProjection(nn.CreateOrthonormalRows(random, projectionSize, momentCount), momentCount))
	}
	return p
}

// projectLayer returns the projected moments of a layer. The next call overwrites them.
func (p *projector) projectLayer(pass *trunkPass, index int) []nn.Vector {
	layer := pass.layers[index]
	projected := p.projected[:projectionSize*len(layer.areas)/nn.BatchSize]
	layer.computeMoments()
	p.projections[index].Forward(projected, layer.moments)
	return projected
}

// computeHead sets head from the statistics of pass.
func (p *projector) computeHead(head []float32, pass *trunkPass) {
	for index := range pass.layers {
		head = head[copy(head, nn.Flatten(p.projectLayer(pass, index))):]
	}
	for region := range head {
		head[region] = pass.layers[0].getEvidence(region)
	}
}

// computeEnergy returns the weighted squared distance of the statistics of pass from head, and the squared norm of head
// under the same weights. It sets the gradients of the moments.
//
// A region counts by the lesser of the two evidences, so a region that a member's garments lack constrains nothing.
func (p *projector) computeEnergy(pass *trunkPass, head []float32) (energy, squaredNorm float32) {
	var weights [regionCount]float32
	for region, evidence := range head[len(head)-regionCount:] {
		weights[region] = max(min(pass.layers[0].getEvidence(region), evidence), 0)
		if region >= bandCount {
			weights[region] *= overlapWeight
		}
	}
	for index, layer := range pass.layers {
		projected := p.projectLayer(pass, index)
		values := nn.Flatten(projected)
		for first := 0; first < len(values); first += len(layer.areas) {
			for region, weight := range weights[:len(layer.areas)] {
				expected := head[first+region]
				residual := values[first+region] - expected
				energy, squaredNorm = energy+weight*residual*residual, squaredNorm+weight*expected*expected
				values[first+region] = 2 * weight * residual
			}
		}
		p.projections[index].Backward(layer.gradients, projected)
		head = head[len(values):]
	}
	return energy, squaredNorm
}
