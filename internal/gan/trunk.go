package gan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// trunk is the shared part of the discriminator. It sees the sketch only and has no normalization layer.
type trunk struct {
	config       *Config
	convolutions []*nn.Convolution
	pool         *nn.RegionPool
	projection   *nn.Projection

	// Scratch memory of the backward pass.
	gradients       [2]nn.Tensor
	momentGradients []nn.Vector
}

// trunkPass holds the activations of one forward pass.
type trunkPass struct {
	// inputs and preactivations are by layer. The input after the last layer is nil, since nothing reads it.
	inputs, preactivations []nn.Tensor
	// moments has the shape [layer][mean, deviation][channel][region].
	moments []nn.Vector
	// statistics has the shape of a head. A loss sets statisticGradients before a backward pass.
	statistics, statisticGradients []nn.Vector
}

// newTrunk returns a trunk with zero weights and the projection of a mix.
func newTrunk(config *Config, mixSeed uint64) *trunk {
	size, width, momentCount := config.ImageSize, config.TrunkWidth, 2*config.TrunkWidth*config.TrunkDepth
	matrix := nn.CreateOrthonormalRows(rand.New(rand.NewPCG(mixSeed, 0)), config.ProjectionSize, momentCount)
	t := &trunk{
		config: config, pool: nn.NewRegionPool(width, regionCount, size, config.TrunkSlope), projection: nn.NewProjection(matrix, momentCount),
		gradients: [2]nn.Tensor{nn.NewTensor(width, size), nn.NewTensor(width, size)}, momentGradients: make([]nn.Vector, momentCount*regionCount),
	}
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
	headLength := t.config.getHeadLength()
	pass := &trunkPass{
		inputs: make([]nn.Tensor, len(t.convolutions)+1), moments: make([]nn.Vector, len(t.momentGradients)),
		statistics: make([]nn.Vector, headLength), statisticGradients: make([]nn.Vector, headLength),
	}
	for layer, convolution := range t.convolutions {
		pass.inputs[layer] = nn.NewTensor(convolution.InputCount, t.config.ImageSize)
		pass.preactivations = append(pass.preactivations, nn.NewTensor(convolution.OutputCount, t.config.ImageSize))
	}
	return pass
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

// runForward sets pass.statistics.
func (t *trunk) runForward(pass *trunkPass, sketch nn.Plane, regions nn.Tensor) {
	pass.inputs[0][0].Set(sketch)
	for layer, convolution := range t.convolutions {
		convolution.Forward(pass.preactivations[layer], pass.inputs[layer])
		t.pool.Forward(pass.moments[layer*t.pool.GetStatisticCount():], pass.inputs[layer+1], pass.preactivations[layer], regions)
	}
	t.projection.Forward(pass.statistics, pass.moments)
}

// runBackward propagates pass.statisticGradients. It sets sketchGradient or, if that is nil, adds to the gradients of the weights.
func (t *trunk) runBackward(sketchGradient nn.Tensor, pass *trunkPass, regions nn.Tensor) {
	t.projection.Backward(t.momentGradients, pass.statisticGradients)
	var outputGradient nn.Tensor
	for layer, convolution := range slices.Backward(t.convolutions) {
		gradient, first := t.gradients[layer%2], layer*t.pool.GetStatisticCount()
		t.pool.Backward(gradient, outputGradient, t.momentGradients[first:], pass.moments[first:], pass.preactivations[layer], regions)
		if sketchGradient == nil {
			convolution.BackwardParameters(pass.inputs[layer], gradient)
		}
		if layer > 0 {
			outputGradient = t.gradients[(layer-1)%2]
			convolution.BackwardInput(outputGradient, gradient)
		} else if sketchGradient != nil {
			convolution.BackwardInput(sketchGradient, gradient)
		}
	}
}
