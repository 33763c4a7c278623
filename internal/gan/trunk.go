package gan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/nn"
)

const (
	trunkWidth = 16
	// trunkSlope is that of the leaky ReLU. A negative slope makes a channel's mean respond to texture amplitude.
	trunkSlope = -0.5
)

// trunkLayer describes one convolution of the trunk.
type trunkLayer struct {
	// size is that of the layer's planes. A layer with one input reads the sketch, and any other the layer before it.
	size, inputCount int
	// regionCount is the number of leading regions in which the layer is pooled.
	regionCount int
	filterNorm  float64
}

// listTrunkLayers returns two layers at one pixel per frame unit and, for a larger model, one at its full resolution.
func (c *Config) listTrunkLayers() []trunkLayer {
	layers := []trunkLayer{{frameUnits, 1, regionCount, 1}, {frameUnits, trunkWidth, coarseRegionCount, 1.4}}
	if c.ImageSize > frameUnits {
		layers = append(layers, trunkLayer{c.ImageSize, 1, coarseRegionCount, 1})
	}
	return layers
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

// initializeWeights draws orthogonal filters, or a tight frame where filters outnumber their weights.
func (t *trunk) initializeWeights() {
	random := rand.New(rand.NewPCG(0, 0))
	for _, convolution := range t.convolutions {
		filterLength, weights := convolution.InputCount*nn.TapCount, convolution.Weights.Values
		if filterLength <= trunkWidth {
			copy(weights, nn.CreateOrthonormalRows(random, filterLength, trunkWidth))
		} else {
			for i, value := range nn.CreateOrthonormalRows(random, trunkWidth, filterLength) {
				weights[i%filterLength*trunkWidth+i/filterLength] = value
			}
		}
		convolution.Biases.FillUniform(random, float32(1/math.Sqrt(float64(filterLength))))
	}
	t.normalizeFilters()
}

// normalizeFilters rescales each filter to its layer's L2 norm.
func (t *trunk) normalizeFilters() {
	for layer, convolution := range t.convolutions {
		weights := convolution.Weights.Values
		for filter := range trunkWidth {
			var squareSum float32
			for i := filter; i < len(weights); i += trunkWidth {
				squareSum += float32(weights[i] * weights[i]) // Not fused, so that the initial weights are portable.
			}
			scale := float32(t.layers[layer].filterNorm / math.Sqrt(float64(squareSum)+1e-20))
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
	pool    *nn.MomentPool
	regions *regions
	// output is the input of the next layer, or nil if that layer reads the sketch.
	input, preactivation, output nn.Tensor
	inputGradient, gradient      nn.Tensor
}

// newPass returns a pass that pools within the regions of each layer's size.
func (t *trunk) newPass(imageSize int, regionsBySize map[int]*regions) *trunkPass {
	pass := &trunkPass{trunk: t, sketchGradient: nn.NewPlane(imageSize)}
	for index, layer := range t.layers {
		current := &layerPass{
			statistics: newStatistics(layer), pool: nn.NewMomentPool(trunkWidth, layer.regionCount, layer.size, trunkSlope), regions: regionsBySize[layer.size],
			input: nn.NewTensor(layer.inputCount, layer.size), preactivation: nn.NewTensor(trunkWidth, layer.size), gradient: nn.NewTensor(trunkWidth, layer.size),
		}
		if layer.inputCount == 1 {
			current.inputGradient = nn.NewTensor(1, layer.size)
		} else {
			pass.layers[index-1].output, current.inputGradient = current.input, pass.layers[index-1].gradient
		}
		pass.layers = append(pass.layers, current)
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
		if len(layer.input) == 1 {
			layer.input[0].SetReduced(sketch)
		}
		p.trunk.convolutions[index].Forward(layer.preactivation, layer.input)
		layer.pool.Forward(layer.sums, layer.output, layer.preactivation, &layer.regions.sparse)
		layer.addAreas(layer.regions)
	}
}

// runBackward propagates the gradients of the moments of one batch. It sets sketchGradient or, if that is nil, adds to
// the gradients of the weights.
func (p *trunkPass) runBackward(sketchGradient *nn.Plane) {
	if sketchGradient != nil {
		sketchGradient.Clear()
	}
	for index, layer := range slices.Backward(p.layers) {
		convolution := p.trunk.convolutions[index]
		var outputGradient nn.Tensor
		if layer.output != nil {
			outputGradient = layer.gradient
		}
		layer.pool.Backward(layer.gradient, outputGradient, layer.convertGradients(), layer.preactivation, &layer.regions.sparse)
		if sketchGradient == nil {
			convolution.BackwardParameters(layer.input, layer.gradient)
		}
		if len(layer.input) > 1 || sketchGradient != nil {
			convolution.BackwardInput(layer.inputGradient, layer.gradient)
		}
		if len(layer.input) == 1 && sketchGradient != nil {
			p.sketchGradient.SetReducedGradient(layer.inputGradient[0])
			sketchGradient.SetWeightedSum(*sketchGradient, 1, p.sketchGradient, 1)
		}
	}
}
