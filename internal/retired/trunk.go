package retired

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/retired/nn"
)

const (
	trunkWidth = 16
	// trunkSlope is that of the leaky ReLU. A negative slope makes a channel's mean respond to texture amplitude.
	trunkSlope = -0.5
)

// wideSpacing makes the taps of a 3×3 grid of 3×3 filters cover 9×9 pixels.
const wideSpacing = 3

// trunkLayer describes one convolution of the trunk. The layers are parallel: each reads the sketch.
type trunkLayer struct {
	// size is that of the layer's planes. inputCount is 1 for 3×3 filters, and 9 for 9×9 filters.
	size, inputCount int
	// regionCount is the number of leading regions in which the layer is pooled.
	regionCount int
}

// listTrunkLayers returns a narrow and a wide layer at one pixel per frame unit and, for a larger model, a narrow one at
// its full resolution.
func (c *Config) listTrunkLayers() []trunkLayer {
	layers := []trunkLayer{{frameUnits, 1, regionCount}, {frameUnits, nn.TapCount, coarseRegionCount}}
	if c.ImageSize > frameUnits {
		layers = append(layers, trunkLayer{c.ImageSize, 1, coarseRegionCount})
	}
	return layers
}

// initialLags are the displacements whose difference in ink the wide filters start with. A difference vanishes when its
// displacement is a period of the texture, which narrow filters can hardly tell.
var initialLags = [trunkWidth][2]int{
	{3, 0}, {0, 3}, {4, 0}, {0, 4}, {5, 0}, {0, 5}, {6, 0}, {0, 6}, {3, 3}, {3, -3}, {2, 2}, {2, -2}, {2, 1}, {1, 2}, {2, -1}, {1, -2},
}

// trunk is the shared part of the discriminator. It sees the sketch only and has no normalization layer.
type trunk struct {
	layers       []trunkLayer
	convolutions []*nn.Convolution
}

// newTrunk returns a trunk with zero weights.
func newTrunk(config *Config) *trunk {
	t := &trunk{layers: config.listTrunkLayers()}
	for _, layer := range t.layers {
		t.convolutions = append(t.convolutions, nn.NewConvolution(layer.inputCount, trunkWidth, true))
	}
	return t
}

// listTensors returns views of the weights in manifest order.
func (t *trunk) listTensors() (tensors []model.NamedTensor) {
	for layer, convolution := range t.convolutions {
		tensors = append(tensors, listConvolutionTensors(fmt.Sprintf("trunk.%d", layer), convolution)...)
	}
	return tensors
}

func (t *trunk) getWeights() []float32 { return gatherValues(listValues(t.listTensors())) }

// initializeWeights draws a random tight frame for each narrow layer. The wide layer gets the lag filters or, if
// isRandom is set, random orthogonal ones.
func (t *trunk) initializeWeights(isRandom bool) {
	random := rand.New(rand.NewPCG(0, 0))
	for _, convolution := range t.convolutions {
		filterLength, weights := convolution.InputCount*nn.TapCount, convolution.Weights.Values
		switch {
		case convolution.InputCount == 1:
			copy(weights, nn.CreateOrthonormalRows(random, filterLength, trunkWidth))
			convolution.Biases.FillUniform(random, 1.0/3)
		case isRandom:
			for i, value := range nn.CreateOrthonormalRows(random, trunkWidth, filterLength) {
				weights[i%filterLength*trunkWidth+i/filterLength] = value
			}
			clear(convolution.Biases.Values)
		default:
			clear(weights)
			clear(convolution.Biases.Values)
			for filter, lag := range initialLags {
				x, y := -lag[0]/2, -lag[1]/2
				weights[getWideTap(x, y)*trunkWidth+filter], weights[getWideTap(x+lag[0], y+lag[1])*trunkWidth+filter] = 1, -1
			}
		}
	}
	t.normalizeFilters()
}

// getWideTap returns the index, within a wide filter, of the weight at an offset of -4 to 4 pixels from its center.
func getWideTap(x, y int) int {
	x, y = x+4, y+4
	return (y/3*3+x/3)*nn.TapCount + y%3*3 + x%3
}

// normalizeFilters rescales each filter to an L2 norm of 1.
func (t *trunk) normalizeFilters() {
	for _, convolution := range t.convolutions {
		weights := convolution.Weights.Values
		for filter := range trunkWidth {
			var squareSum float32
			for i := filter; i < len(weights); i += trunkWidth {
				squareSum += float32(weights[i] * weights[i]) // Not fused, so that the initial weights are portable.
			}
			scale := float32(1 / math.Sqrt(float64(squareSum)+1e-20))
			for i := filter; i < len(weights); i += trunkWidth {
				weights[i] *= scale
			}
		}
	}
}

// trunkPass applies a trunk to sketches, and accumulates their statistics over one or more batches.
type trunkPass struct {
	trunk  *trunk
	layers []*layerPass
	// sketchGradient is scratch memory of the model's size.
	sketchGradient nn.Plane
}

// layerPass holds one layer's activations for the last batch.
type layerPass struct {
	*statistics
	pool                    *nn.MomentPool
	regions                 *pooledRegions
	input, preactivation    nn.Tensor
	inputGradient, gradient nn.Tensor
}

// newPass returns a pass that pools within the regions of each layer's size.
func (t *trunk) newPass(imageSize int, regionsBySize map[int]*pooledRegions) *trunkPass {
	pass := &trunkPass{trunk: t, sketchGradient: nn.NewPlane(imageSize)}
	for _, layer := range t.layers {
		pass.layers = append(pass.layers, &layerPass{
			statistics: newStatistics(layer), pool: nn.NewMomentPool(trunkWidth, layer.regionCount, layer.size, trunkSlope), regions: regionsBySize[layer.size],
			input: nn.NewTensor(layer.inputCount, layer.size), inputGradient: nn.NewTensor(layer.inputCount, layer.size),
			preactivation: nn.NewTensor(trunkWidth, layer.size), gradient: nn.NewTensor(trunkWidth, layer.size),
		})
	}
	return pass
}

func (p *trunkPass) clearStatistics() {
	for _, layer := range p.layers {
		layer.clearSums()
	}
}

// addBatch adds a batch of sketches to the statistics. The regions must be those of its photos.
func (p *trunkPass) addBatch(sketch nn.Plane) {
	for index, layer := range p.layers {
		layer.input[len(layer.input)/2].SetReduced(sketch)
		spreadCenterPlane(layer.input, wideSpacing)
		p.trunk.convolutions[index].Forward(layer.preactivation, layer.input)
		layer.pool.Forward(layer.sums, layer.preactivation, &layer.regions.sparse)
		layer.addAreas(layer.regions, layer.preactivation[0].GetSize())
	}
}

// runPoolBackward sets gradient from the gradients of the moments of one batch.
func (l *layerPass) runPoolBackward() {
	l.pool.Backward(l.gradient, l.convertGradients(), l.preactivation, &l.regions.sparse)
}

// runBackwardToWeights adds to the gradients of the trunk's weights.
func (p *trunkPass) runBackwardToWeights() {
	for index, layer := range p.layers {
		layer.runPoolBackward()
		p.trunk.convolutions[index].BackwardParameters(layer.input, layer.gradient)
	}
}

// runBackwardToSketch sets sketchGradient.
func (p *trunkPass) runBackwardToSketch(sketchGradient nn.Plane) {
	sketchGradient.Clear()
	for index, layer := range p.layers {
		layer.runPoolBackward()
		p.trunk.convolutions[index].BackwardInput(layer.inputGradient, layer.gradient)
		gatherCenterGradient(layer.inputGradient, wideSpacing, layer.gradient[0])
		p.sketchGradient.SetReducedGradient(layer.inputGradient[len(layer.input)/2])
		sketchGradient.SetWeightedSum(sketchGradient, 1, p.sketchGradient, 1)
	}
}
