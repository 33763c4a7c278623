package nn

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupsOfImagesGiveTheResultOfTheWholeBatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, geometry := range []convolutionGeometry{
		{Shape{6, 24, 24, 32}, 3, 2, 16, true}, {Shape{4, 48, 48, 9}, 4, 2, 16, true}, {Shape{6, 24, 24, 32}, 1, 1, 16, false},
	} {
		input := NewConstant(geometry.input, NewFloats(geometry.input.CountValues()))
		layer, tape := NewLayer("layer", geometry.size, input.ChannelCount, geometry.outputCount), Tape{AllowsApproximation: geometry.allowsApproximation}
		FillNormal(input.Values, 1, random)
		FillNormal(layer.Kernel.Values, 1, random)
		require.Less(t, input.countGroupImages(), input.BatchSize)
		expected := slices.Clone(tape.ApplyActivatedLayer(input, layer, geometry.stride, 0.2).Values)
		tape.ResetForInference()
		require.Equal(t, expected, tape.ApplyActivatedLayer(input, layer, geometry.stride, 0.2).Values)
	}
}
