package layout

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRowFeaturesEqualThoseOfEachPixel(t *testing.T) {
	const pixelCount, stride = 256, PlaneCount + 3
	values, expected := make([]float32, pixelCount*stride), make([]float32, pixelCount*FeatureCount)
	for pixel := range pixelCount {
		var levels [PlaneCount]uint8
		for index := range levels {
			levels[index] = uint8(pixel + 41*index)
			values[pixel*stride+index] = float32(levels[index])/128 - 1
		}
		ComputeFeatures(expected[pixel*FeatureCount:], levels)
	}
	actual := make([]float32, len(expected))
	ComputeRowFeatures(actual, values, stride)
	require.Equal(t, expected, actual)
}
