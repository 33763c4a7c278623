package nn

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMomentPoolSumsAndGradient(t *testing.T) {
	const size, maskCount, slope = 8, 6, -0.5
	for _, shape := range [][2]int{{16, 6}, {16, 2}, {5, 6}, {19, 3}} {
		channelCount, regionCount := shape[0], shape[1]
		random, pool := createRandom(), NewMomentPool(channelCount, regionCount, size, slope)
		input, gradient, masks := createRandomTensor(random, channelCount, size), createRandomTensor(random, channelCount, size), createRandomTensor(random, maskCount, size)
		for region, mask := range masks {
			mask.SetRamp(mask, 1-0.4*float32(region), 2) // From an empty region to a full one.
		}
		var regions Regions
		regions.SetMasks(masks)
		sums, sumGradients := make([]float32, 2*channelCount*regionCount), make([]float32, 2*channelCount*regionCount)
		fillUniform(random, listValues(sumGradients), -1, 1)
		computeLoss := createLinearLoss(func() { clear(sums); pool.Forward(sums, input, &regions) }, listValues(sums), listValues(sumGradients))
		computeLoss()

		expected := make([]float32, len(sums))
		for i := range channelCount * regionCount {
			weights := listTensorValues(masks[i%regionCount:][:1])
			for pixel, value := range listTensorValues(input[i/regionCount:][:1]) {
				activation := max(*value, slope**value)
				expected[i] += *weights[pixel] * activation
				expected[len(sums)/2+i] += *weights[pixel] * activation * activation
			}
		}
		require.InDeltaSlice(t, expected, sums, 1e-3)

		pool.Backward(gradient, sumGradients, input, &regions)
		requireGradient(t, "input", computeLoss, listTensorValues(input), listTensorValues(gradient))
	}
}
