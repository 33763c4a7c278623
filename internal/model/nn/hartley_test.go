package nn

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHartleyMatchesItsDefinitionAndInvertsItself(t *testing.T) {
	const size, side = 18, 10
	image, coefficients, transform := make([]float32, side*side), make([]float32, size*size), NewHartley(size)
	FillNormal(image, 1, rand.New(rand.NewPCG(1, 2)))
	transform.TransformImage(coefficients, image)
	for frequency, coefficient := range coefficients {
		var expected float64
		for pixel, value := range image {
			sine, cosine := math.Sincos(2 * math.Pi * float64(frequency%size*(pixel%side)+frequency/size*(pixel/side)) / size)
			expected += float64(value) * (sine + cosine) / size
		}
		require.InDelta(t, expected, coefficient, 1e-4)
	}
	transform.TransformImage(coefficients[:len(image)], coefficients)
	require.InDeltaSlice(t, image, coefficients[:len(image)], 1e-4)
}
