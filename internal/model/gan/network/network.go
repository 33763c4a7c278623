// Package network defines the networks of the built-in models: the generator, and the two branches of the discriminator.
//
// No layer runs at full resolution. The finest level has one position per 2×2 pixels and 16 or 32 channels, so every
// convolution fills the vector lanes. A network's weights may be read by many tapes at once.
package network

import (
	"math/rand/v2"
	"strings"

	"github.com/sketchmix/sketchmix/internal/model"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

const leakySlope = 0.2

// ConvertPhoto writes the network input for the bytes of a prepared photo. A backdrop is far from 0 in the first channel, so a
// network can tell it from the zero padding around a crop.
func ConvertPhoto(values []float32, prepared []uint8) {
	kernel.ConvertBytes(values[:len(prepared)], prepared, 1.0/128, -1)
}

// ConvertInk writes the bytes of a sketch as values from 0 to 1.
func ConvertInk(values []float32, sketch []uint8) {
	kernel.ConvertBytes(values[:len(sketch)], sketch, 1.0/255, 0)
}

func applyActivated(tape *nn.Tape, x *nn.Tensor, layer nn.Layer, stride int) *nn.Tensor {
	return tape.ApplyActivatedLayer(x, layer, stride, leakySlope)
}

func listWeights(layers ...nn.Layer) (parameters nn.Parameters) {
	for _, layer := range layers {
		parameters = append(parameters, layer.Kernel, layer.Bias)
	}
	return parameters
}

// IsKernel reports whether parameter is the kernel of a convolution.
func IsKernel(parameter *nn.Parameter) bool { return strings.HasSuffix(parameter.Name, ".weight") }

// fillUniform sets values to multiples of scale/256 with a deviation near scale. It is exact on every architecture.
func fillUniform(values []float32, scale float32, random *rand.Rand) {
	const limit = 443 // 256 times the square root of 3.
	for i := range values {
		values[i] = scale / 256 * float32(random.IntN(2*limit+1)-limit)
	}
}

// InitializeKernels sets the kernels among parameters to random values of deviation 1.
func InitializeKernels(parameters nn.Parameters, random *rand.Rand) {
	for _, parameter := range parameters {
		if IsKernel(parameter) {
			fillUniform(parameter.Values, 1, random)
		}
	}
}

// ListTensors returns views of parameters, without their leading axes of length 1.
func ListTensors(parameters nn.Parameters) (tensors []model.NamedTensor) {
	for _, p := range parameters {
		shape := []int{p.BatchSize, p.Height, p.Width, p.ChannelCount}
		for !IsKernel(p) && len(shape) > 1 && shape[0] == 1 {
			shape = shape[1:]
		}
		tensors = append(tensors, model.NamedTensor{Name: p.Name, Shape: shape, Values: p.Values})
	}
	return tensors
}
