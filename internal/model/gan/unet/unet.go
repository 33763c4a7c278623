// Package unet defines the network that the garment finder and the teacher share.
package unet

import (
	"fmt"
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// Slope is the negative slope of the leaky ReLUs.
const Slope = 0.2

// BlockSize is the side of the pixel blocks on which a Network works. No layer runs at the full resolution.
const BlockSize = 2

// Network is a U-Net with additive skip connections and one output channel.
type Network struct {
	Parameters nn.Parameters

	input, middle, output nn.Layer
	levels                []level
}

type level struct{ down, up, merge nn.Layer }

// New returns a network of zeros. inputCount is the number of values per block, and widths are the channel counts from the
// finest resolution to the coarsest. Parameter names start with name.
func New(name string, inputCount int, widths ...int) *Network {
	n := &Network{}
	addLayer := func(layerName string, size, inputCount, outputCount int) nn.Layer {
		layer := nn.NewLayer(name+"."+layerName, size, inputCount, outputCount)
		n.Parameters = append(n.Parameters, layer.Kernel, layer.Bias)
		return layer
	}
	n.input = addLayer("input", 3, inputCount, widths[0])
	for index, coarse := range widths[1:] {
		n.levels = append(n.levels, level{
			down:  addLayer(fmt.Sprint("down", index), 3, widths[index], coarse),
			up:    addLayer(fmt.Sprint("up", index), 1, coarse, widths[index]),
			merge: addLayer(fmt.Sprint("merge", index), 3, widths[index], widths[index]),
		})
	}
	n.middle = addLayer("middle", 3, widths[len(widths)-1], widths[len(widths)-1])
	n.output = addLayer("output", 3, widths[0], BlockSize*BlockSize)
	return n
}

// Initialize draws the kernels. The output starts near 0.
func (n *Network) Initialize(random *rand.Rand) {
	for index := 0; index < len(n.Parameters); index += 2 {
		nn.FillNormal(n.Parameters[index].Values, 1, random)
	}
	nn.FillNormal(n.output.Kernel.Values, 0.05, random)
}

// AddToOptimizer has Muon update the hidden kernels at rate, and Adam the biases at rate and the output kernel at outputRate.
func (n *Network) AddToOptimizer(optimizer *nn.Optimizer, rate, outputRate float32) {
	for index, parameter := range n.Parameters {
		switch {
		case parameter == n.output.Kernel:
			optimizer.AddAdam(outputRate, parameter)
		case index%2 == 0:
			optimizer.AddMuon(rate, parameter)
		default:
			optimizer.AddAdam(rate, parameter)
		}
	}
}

// Apply returns an image whose sides are BlockSize times those of blocks, which must be divisible by 2 once per level.
// offsets, unless it is nil, is added to the output of the first layer.
func (n *Network) Apply(tape *nn.Tape, blocks, offsets *nn.Tensor) *nn.Tensor {
	hidden := tape.ApplyLayer(blocks, n.input, 1)
	if offsets != nil {
		hidden = tape.Combine(hidden, 1, offsets, 1)
	}
	hidden = n.applyLevels(tape, hidden, n.levels)
	return tape.MoveDepthToSpace(tape.ApplyLayer(hidden, n.output, 1), BlockSize)
}

func (n *Network) applyLevels(tape *nn.Tape, skip *nn.Tensor, levels []level) *nn.Tensor {
	hidden := tape.ApplyLeakyReLU(skip, Slope)
	if len(levels) == 0 {
		return tape.ApplyActivatedLayer(hidden, n.middle, 1, Slope)
	}
	coarse := n.applyLevels(tape, tape.ApplyLayer(hidden, levels[0].down, 2), levels[1:])
	hidden = tape.ApplyLeakyReLUInPlace(tape.AddUpsampled(skip, tape.ApplyLayer(coarse, levels[0].up, 1), 0.7), Slope)
	return tape.ApplyActivatedLayer(hidden, levels[0].merge, 1, Slope)
}

// ComputeRateFactor returns the learning rate's schedule: a short warm-up, and a linear decay over the last two thirds.
func ComputeRateFactor(step, stepCount int) float32 {
	const warmUpStepCount = 10
	return min(1, float32(step+1)/warmUpStepCount, 1.5*(1-float32(step)/float32(stepCount)))
}
