package nn

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefitLayerUndoesAnAffineChangeOfItsInput(t *testing.T) {
	var tape Tape
	random, layer, input := rand.New(rand.NewPCG(1, 2)), NewLayer("layer", 1, 64, 16), tape.NewInput(Shape{3, 10, 10, 64})
	other := tape.NewInput(layer.Kernel.Shape)
	for _, values := range [][]float32{layer.Kernel.Values, layer.Bias.Values, input.Values, other.Values} {
		FillNormal(values, 1, random)
	}
	expected, changed := slices.Clone(tape.ApplyLayer(input, layer, 1).Values), tape.ApplyAffine(input, 0.5, 0.3)
	// The basis spans the kernel, and also has dependent and zero filters.
	basis := tape.ConcatenateChannels(
		tape.ConcatenateChannels(other, tape.Combine(other, 1, &layer.Kernel.Tensor, 0.5)),
		tape.ConcatenateChannels(other, tape.ApplyAffine(other, 0, 0)))
	tape.RefitLayer(layer, basis, tape.SampleLayer(layer, input, 1, 3), changed)
	require.InDeltaSlice(t, expected, tape.ApplyLayer(changed, layer, 1).Values, 0.03)

	tape.RefitLayer(layer, tape.ApplyAffine(other, 0, 0), tape.SampleLayer(layer, changed, 1, 3), changed)
	require.Zero(t, ComputeDotProduct(layer.Kernel.Values, layer.Kernel.Values), "the old kernel gives only the targets")
}

func TestRefitLayerSamplesEveryPhaseOfALargeInput(t *testing.T) {
	var tape Tape
	random, layer := rand.New(rand.NewPCG(1, 2)), NewLayer("layer", 1, 16, 16)
	input, basis := tape.NewInput(Shape{20, 24, 24, 16}), tape.NewInput(layer.Kernel.Shape)
	FillNormal(layer.Kernel.Values, 1, random)
	clear(input.Values)
	input.visitPixels(0, 0, 1, func(imageIndex, y, x int) { // Each of the 2×2 phases has 4 channels of its own.
		FillNormal(input.Values[input.GetOffset(imageIndex, y, x)+4*(y%2*2+x%2):][:4], 1, random)
	})
	clear(basis.Values)
	for channel := range 16 {
		basis.Values[channel*16+channel] = 1
	}
	expected, changed := slices.Clone(tape.ApplyLayer(input, layer, 1).Values), tape.ApplyAffine(input, 0.5, 0)
	tape.RefitLayer(layer, basis, tape.SampleLayer(layer, input, 1, 3), changed)
	require.InDeltaSlice(t, expected, tape.ApplyLayer(changed, layer, 1).Values, 0.03)
}
