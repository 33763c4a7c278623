package gan

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// trunk is the shared part of the discriminator. It sees the sketch only and has no normalization layer.
type trunk struct {
	config       *Config
	convolutions []*nn.Convolution
	activation   nn.LeakyReLU
	pool         *nn.RegionPool
	projection   *nn.Projection

	// Scratch memory of the backward pass.
	featureGradients, layerGradient nn.Tensor
	momentGradients                 []nn.Vector
}

// trunkPass holds the activations of one forward pass. Tensors hold the channels of all layers in order.
type trunkPass struct {
	sketch                   nn.Tensor
	preactivations, features nn.Tensor
	moments                  []nn.Vector
	// statistics has the shape of a head. A loss sets statisticGradients before a backward pass.
	statistics, statisticGradients []nn.Vector
}

// newTrunk returns a trunk with zero weights and the projection of a mix.
func newTrunk(config *Config, mixSeed uint64) *trunk {
	channelCount := config.TrunkWidth * config.TrunkDepth
	matrix := nn.CreateOrthonormalRows(rand.New(rand.NewPCG(mixSeed, 0)), config.ProjectionSize, 2*channelCount)
	t := &trunk{
		config: config, activation: nn.LeakyReLU{Slope: config.TrunkSlope},
		pool: nn.NewRegionPool(channelCount, regionCount, config.ImageSize), projection: nn.NewProjection(matrix, 2*channelCount),
		featureGradients: nn.NewTensor(channelCount, config.ImageSize), layerGradient: nn.NewTensor(config.TrunkWidth, config.ImageSize),
	}
	t.momentGradients = make([]nn.Vector, t.pool.GetStatisticCount())
	for inputCount := 1; len(t.convolutions) < config.TrunkDepth; inputCount = config.TrunkWidth {
		t.convolutions = append(t.convolutions, nn.NewConvolution(inputCount, config.TrunkWidth, true))
	}
	return t
}

// loadTrunk returns the trunk of a version, whose weights are in manifest order.
func loadTrunk(config *Config, mixSeed uint64, weights []float32) (*trunk, error) {
	t := newTrunk(config, mixSeed)
	if err := scatterValues(listValues(t.listTensors()), weights); err != nil {
		return nil, fmt.Errorf("shared weights of model %s: %w", config.Name, err)
	}
	return t, nil
}

func (t *trunk) newPass() *trunkPass {
	size, channelCount, headLength := t.config.ImageSize, len(t.featureGradients), t.config.getHeadLength()
	return &trunkPass{
		sketch: make(nn.Tensor, 1), preactivations: nn.NewTensor(channelCount, size), features: nn.NewTensor(channelCount, size),
		moments:    make([]nn.Vector, t.pool.GetStatisticCount()),
		statistics: make([]nn.Vector, headLength), statisticGradients: make([]nn.Vector, headLength),
	}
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
func (t *trunk) initializeWeights(random *rand.Rand) {
	for _, convolution := range t.convolutions {
		filterLength, filterCount, weights := convolution.InputCount*nn.TapCount, convolution.OutputCount, convolution.Weights.Values
		if filterLength <= filterCount {
			copy(weights, nn.CreateOrthonormalRows(random, filterLength, filterCount))
		} else {
			for i, value := range nn.CreateOrthonormalRows(random, filterCount, filterLength) {
				weights[i%filterLength*filterCount+i/filterLength] = value
			}
		}
		convolution.Biases.FillUniform(random, getInitialBound(convolution))
	}
	t.normalizeFilters()
}

// normalizeFilters rescales each filter to an L2 norm of 1 in the first layer and 1.4 in later ones.
func (t *trunk) normalizeFilters() {
	norm := 1.0
	for _, convolution := range t.convolutions {
		weights, filterCount := convolution.Weights.Values, convolution.OutputCount
		for filter := range filterCount {
			var squareSum float32
			for i := filter; i < len(weights); i += filterCount {
				squareSum += float32(weights[i] * weights[i]) // Not fused, so that the initial weights are portable.
			}
			scale := float32(norm / math.Sqrt(float64(squareSum)+1e-20))
			for i := filter; i < len(weights); i += filterCount {
				weights[i] *= scale
			}
		}
		norm = 1.4
	}
}

// getLayer returns the channels of one layer.
func (t *trunk) getLayer(tensor nn.Tensor, layer int) nn.Tensor {
	return tensor[layer*t.config.TrunkWidth:][:t.config.TrunkWidth]
}

func (t *trunk) getLayerInput(pass *trunkPass, layer int) nn.Tensor {
	if layer == 0 {
		return pass.sketch
	}
	return t.getLayer(pass.features, layer-1)
}

// runForward sets pass.statistics.
func (t *trunk) runForward(pass *trunkPass, sketch nn.Plane, regions nn.Tensor) {
	pass.sketch[0] = sketch
	for layer, convolution := range t.convolutions {
		preactivations := t.getLayer(pass.preactivations, layer)
		convolution.Forward(preactivations, t.getLayerInput(pass, layer))
		t.activation.Forward(t.getLayer(pass.features, layer), preactivations)
	}
	t.pool.Forward(pass.moments, pass.features, regions)
	t.projection.Forward(pass.statistics, pass.moments)
}

// runBackwardToSketch sets sketchGradient from pass.statisticGradients.
func (t *trunk) runBackwardToSketch(sketchGradient nn.Tensor, pass *trunkPass, regions nn.Tensor) {
	t.computePreactivationGradients(pass, regions)
	t.convolutions[0].BackwardInput(sketchGradient, t.getLayer(t.featureGradients, 0))
}

// runBackwardToWeights adds to the gradients of the weights from pass.statisticGradients.
func (t *trunk) runBackwardToWeights(pass *trunkPass, regions nn.Tensor) {
	t.computePreactivationGradients(pass, regions)
	for layer, convolution := range t.convolutions {
		convolution.BackwardParameters(t.getLayerInput(pass, layer), t.getLayer(t.featureGradients, layer))
	}
}

// computePreactivationGradients leaves the gradient of pass.preactivations in featureGradients.
func (t *trunk) computePreactivationGradients(pass *trunkPass, regions nn.Tensor) {
	t.projection.Backward(t.momentGradients, pass.statisticGradients)
	t.featureGradients.Clear()
	t.pool.Backward(t.featureGradients, t.momentGradients, pass.moments, pass.features, regions)
	for layer := len(t.convolutions) - 1; layer >= 0; layer-- {
		gradient := t.getLayer(t.featureGradients, layer)
		t.activation.Backward(gradient, t.getLayer(pass.preactivations, layer))
		if layer > 0 {
			t.convolutions[layer].BackwardInput(t.layerGradient, gradient)
			for channel, plane := range t.getLayer(t.featureGradients, layer-1) {
				plane.SetWeightedSum(plane, 1, t.layerGradient[channel], 1)
			}
		}
	}
}
