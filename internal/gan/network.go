package gan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/nn"
)

const (
	styleGain      = 4 // Multiplies the values of a style, which raises their effective learning rate.
	outputGain     = 0.3
	generatorSlope = 0.2
	noiseLength    = 1 << 14 // An image's noise is a window of this many standard normal values.
)

var getNoise = sync.OnceValue(func() []float32 {
	random, noise := rand.New(rand.NewPCG(0, 0)), make([]float32, noiseLength)
	for i := range noise {
		noise[i] = float32(random.NormFloat64())
	}
	return noise
})

// network is the photo-to-sketch generator with the activations of one batch. Its input channels are the textures, the
// photo, its mask and noise.
//
// A style is a parameter with, in order, the shapes [layer][scale, shift][channel] and [texture][row][column].
type network struct {
	config *Config
	// convolutions are the hidden layers followed by the output layer.
	convolutions []*nn.Convolution
	norms        []*nn.ConditionalNorm

	// styles holds the style of each image. The caller sets it before runForward.
	styles [nn.BatchSize]*nn.Parameter
	// output is the sketch. A loss sets outputGradient before runBackward.
	output, outputGradient nn.Tensor

	inputs, preactivations []nn.Tensor // Of each convolution and of each norm.
	gradients              [2]nn.Tensor
	cropOffsets            [nn.BatchSize]int
}

// newNetwork returns a network with zero weights.
func newNetwork(config *Config) *network {
	size, width := config.ImageSize, config.GeneratorWidth
	n := &network{
		config: config, output: nn.NewTensor(1, size), outputGradient: nn.NewTensor(1, size),
		inputs: []nn.Tensor{nn.NewTensor(config.TextureCount+3, size)}, gradients: [2]nn.Tensor{nn.NewTensor(width, size), nn.NewTensor(width, size)},
	}
	for layer := range config.GeneratorDepth {
		n.convolutions = append(n.convolutions, nn.NewConvolution(len(n.inputs[layer]), width, false))
		n.norms = append(n.norms, nn.NewConditionalNorm(width, generatorSlope))
		n.preactivations, n.inputs = append(n.preactivations, nn.NewTensor(width, size)), append(n.inputs, nn.NewTensor(width, size))
	}
	n.convolutions = append(n.convolutions, nn.NewConvolution(width, 1, true))
	return n
}

func (c *Config) getAffineLength() int { return c.GeneratorDepth * 2 * c.GeneratorWidth }

func (c *Config) getTextureSize() int { return c.ImageSize + c.TextureMargin }

// newStyle returns a style of zeros: no scaling, shift or texture.
func newStyle(config *Config) *nn.Parameter {
	return nn.NewParameter(config.getAffineLength() + config.TextureCount*config.getTextureSize()*config.getTextureSize())
}

// initializeWeights draws the weights and returns an initial style with faint random textures.
func (n *network) initializeWeights(random *rand.Rand) *nn.Parameter {
	for _, convolution := range n.convolutions {
		for _, parameter := range convolution.GetParameters() {
			parameter.FillUniform(random, getInitialBound(convolution))
		}
	}
	style := newStyle(n.config)
	for i := n.config.getAffineLength(); i < len(style.Values); i++ {
		style.Values[i] = float32(random.NormFloat64()) * 0.1 / styleGain
	}
	return style
}

// listTensors returns views of the weights and running statistics.
func (n *network) listTensors() (tensors []model.NamedTensor) {
	for layer, convolution := range n.convolutions {
		tensors = append(tensors, listConvolutionTensors(fmt.Sprintf("convolution.%d", layer), convolution)...)
	}
	for layer, norm := range n.norms {
		tensors = append(tensors,
			createFlatTensor(fmt.Sprintf("norm.%d.running_mean", layer), norm.RunningMeans),
			createFlatTensor(fmt.Sprintf("norm.%d.running_variance", layer), norm.RunningVariances))
	}
	return tensors
}

// listParameters returns the parameters of the convolutions, followed by styles.
func (n *network) listParameters(styles ...*nn.Parameter) []*nn.Parameter {
	return slices.Concat(listParameters(n.convolutions), styles)
}

// setFrozen selects the running statistics, which makes each image independent of the rest of its batch, and stops the
// gradients of the convolutions.
func (n *network) setFrozen(isFrozen bool) {
	for _, norm := range n.norms {
		norm.IsFrozen = isFrozen
	}
}

// setStyle gives every image the same style.
func (n *network) setStyle(style *nn.Parameter) {
	for image := range n.styles {
		n.styles[image] = style
	}
}

// runForward draws the photos of b into output.
func (n *network) runForward(b *batch) {
	n.setInputs(b)
	width := n.config.GeneratorWidth
	for layer, norm := range n.norms {
		for image, style := range n.styles {
			affine := style.Values[2*layer*width:]
			for channel := range width {
				norm.Scales[channel][image], norm.Shifts[channel][image] = 1+styleGain*affine[channel], styleGain*affine[width+channel]
			}
		}
		n.convolutions[layer].Forward(n.preactivations[layer], n.inputs[layer])
		norm.Forward(n.inputs[layer+1], n.preactivations[layer])
	}
	n.convolutions[len(n.norms)].Forward(n.output, n.inputs[len(n.norms)])
	n.output[0].SetAffine(n.output[0], nn.Broadcast(outputGain), nn.Vector{})
}

func (n *network) setInputs(b *batch) {
	config, input := n.config, n.inputs[0]
	noise := nn.Crops{RowStride: config.ImageSize}
	for image, seed := range b.seeds {
		offsetCount := uint64(config.TextureMargin + 1)
		n.cropOffsets[image] = int(seed%offsetCount)*config.getTextureSize() + int(seed/offsetCount%offsetCount)
		noise.Values[image] = getNoise()[int(seed>>33)%(noiseLength-config.ImageSize*config.ImageSize):]
	}
	for texture := range config.TextureCount {
		crops := n.getTextureCrops(texture, func(style *nn.Parameter) []float32 { return style.Values })
		input[texture].SetCrops(&crops, styleGain)
	}
	input[config.TextureCount].Set(b.photo)
	input[config.TextureCount+1].Set(b.mask)
	input[config.TextureCount+2].SetCrops(&noise, config.NoiseDeviation)
}

func (n *network) getTextureCrops(texture int, selectArray func(style *nn.Parameter) []float32) nn.Crops {
	crops := nn.Crops{RowStride: n.config.getTextureSize()}
	for image, style := range n.styles {
		crops.Values[image] = selectArray(style)[n.config.getAffineLength()+texture*crops.RowStride*crops.RowStride+n.cropOffsets[image]:]
	}
	return crops
}

// runBackward adds to the gradients of the styles and, unless the network is frozen, of the convolutions.
// It overwrites outputGradient.
func (n *network) runBackward() {
	gradient, width := n.outputGradient, n.config.GeneratorWidth
	gradient[0].SetAffine(gradient[0], nn.Broadcast(outputGain), nn.Vector{})
	for layer := len(n.norms); layer > 0; layer-- {
		gradient = n.runConvolutionBackward(layer, gradient, width)
		norm := n.norms[layer-1]
		norm.Backward(gradient, n.preactivations[layer-1])
		for image, style := range n.styles {
			affine := style.Gradients[2*(layer-1)*width:]
			for channel := range width {
				affine[channel] += styleGain * norm.ScaleGradients[channel][image]
				affine[width+channel] += styleGain * norm.ShiftGradients[channel][image]
			}
		}
	}
	for texture, plane := range n.runConvolutionBackward(0, gradient, n.config.TextureCount) {
		crops := n.getTextureCrops(texture, func(style *nn.Parameter) []float32 { return style.Gradients })
		plane.AddToCrops(&crops, styleGain)
	}
}

// runConvolutionBackward returns the gradient of the first channelCount inputs of a layer.
func (n *network) runConvolutionBackward(layer int, outputGradient nn.Tensor, channelCount int) nn.Tensor {
	if !n.norms[0].IsFrozen {
		n.convolutions[layer].BackwardParameters(n.inputs[layer], outputGradient)
	}
	inputGradient := n.gradients[layer%2][:channelCount]
	n.convolutions[layer].BackwardInput(inputGradient, outputGradient)
	return inputGradient
}
