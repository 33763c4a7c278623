package outline

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/retired/nn"
)

const (
	networkWidth = 16
	blockCount   = 7
	networkSlope = 0.1
)

// network maps a photo's contrast and its absolute value to the signed distance from the outline. It has an input
// convolution, blockCount residual blocks of one convolution each, and an output convolution.
type network struct {
	convolutions []*nn.Convolution
	input        nn.Tensor
	// states are the values of the residual stream, and activations their leaky ReLUs.
	states, activations []nn.Tensor
	output              nn.Tensor
}

// newNetwork returns a network with zero weights. Unless isTrainable is set, its blocks share their memory.
func newNetwork(isTrainable bool) *network {
	n := &network{input: nn.NewTensor(2, Size), output: nn.NewTensor(1, Size)}
	for block := range blockCount + 1 {
		if isTrainable || block < 2 {
			n.states, n.activations = append(n.states, nn.NewTensor(networkWidth, Size)), append(n.activations, nn.NewTensor(networkWidth, Size))
		} else {
			n.states, n.activations = append(n.states, n.states[block%2]), append(n.activations, n.activations[block%2])
		}
	}
	n.convolutions = append(n.convolutions, nn.NewConvolution(len(n.input), networkWidth, true))
	for range blockCount {
		n.convolutions = append(n.convolutions, nn.NewConvolution(networkWidth, networkWidth, true))
	}
	n.convolutions = append(n.convolutions, nn.NewConvolution(networkWidth, 1, true))
	return n
}

func (n *network) listParameters() (parameters []*nn.Parameter) {
	for _, convolution := range n.convolutions {
		parameters = append(parameters, convolution.GetParameters()...)
	}
	return parameters
}

// runForward sets output from photos of Size×Size pixels.
func (n *network) runForward(photos *[nn.BatchSize][]uint8) {
	SetContrast(n.input[0], n.input[1], photos)
	n.input[1].SetActivated(n.input[0], -1)
	input := n.input
	for block, state := range n.states {
		n.convolutions[block].Forward(state, input)
		input = n.activations[block]
		for channel, plane := range state {
			if block > 0 {
				plane.SetWeightedSum(plane, 1, n.states[block-1][channel], 1)
			}
			input[channel].SetActivated(plane, networkSlope)
		}
	}
	n.convolutions[blockCount+1].Forward(n.output, input)
}

// runBackward adds to the gradients of the parameters. It overwrites stateGradient and scratch.
func (n *network) runBackward(outputGradient, stateGradient, scratch nn.Tensor) {
	stateGradient.Clear()
	for block, state := range slices.Backward(n.states) {
		n.convolutions[block+1].BackwardParameters(n.activations[block], outputGradient)
		n.convolutions[block+1].BackwardInput(scratch, outputGradient)
		for channel, plane := range scratch {
			plane.ScaleWhereNegative(state[channel], 1, 0, networkSlope)
			stateGradient[channel].SetWeightedSum(stateGradient[channel], 1, plane, 1)
		}
		outputGradient = stateGradient
	}
	n.convolutions[0].BackwardParameters(n.input, stateGradient)
}

// SetContrast sets contrast to each photo's difference from its median border pixel, divided by the typical difference
// with its sign. The backdrop is then near 0 and the garment near 1, whichever is brighter. It overwrites scratch.
//
// It returns each typical difference as a fraction of the largest that the backdrop allows in that direction.
func SetContrast(contrast, scratch nn.Plane, photos *[nn.BatchSize][]uint8) (strengths nn.Vector) {
	const minContrast = 0.02
	var shifts, scales nn.Vector
	for image, pixels := range photos {
		shifts[image] = -float32(findBorderMedian(pixels, contrast.GetSize())) / 255
	}
	contrast.SetImages(photos)
	contrast.SetAffine(contrast, nn.Broadcast(1), shifts)
	scratch.SetActivated(contrast, -1)
	absoluteSums, squareSums := scratch.SumMoments(scratch)
	_, signedSquareSums := scratch.SumMoments(contrast)
	for image := range scales {
		typical := max(squareSums[image]/(absoluteSums[image]+1e-6), minContrast)
		limit := 1 + shifts[image]
		if scales[image] = 1 / typical; signedSquareSums[image] < 0 {
			scales[image], limit = -scales[image], -shifts[image]
		}
		strengths[image] = typical / max(limit, typical)
	}
	contrast.SetAffine(contrast, scales, nn.Vector{})
	return strengths
}

// findBorderMedian returns the lower median of the four sides of an image.
func findBorderMedian(pixels []uint8, size int) int {
	var counts [256]uint16
	for i := range size {
		counts[pixels[i]]++
		counts[pixels[(size-1)*size+i]]++
		counts[pixels[i*size]]++
		counts[pixels[i*size+size-1]]++
	}
	median := 0
	for total := int(counts[0]); total < 2*size; total += int(counts[median]) {
		median++
	}
	return median
}
