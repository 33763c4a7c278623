package resemblance

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// drawSignature draws the random lines of seed in a square of sidePixels at offsetPixels, on a sheet of 128 pixels.
func drawSignature(seed uint64, offsetPixels, sidePixels float64) *Signature {
	const size, lineCount = 128, 20
	ink, random := make([]uint8, size*size), rand.New(rand.NewPCG(seed, 0))
	for range lineCount {
		startX, startY, endX, endY := random.Float64(), random.Float64(), random.Float64(), random.Float64()
		for fraction := 0.0; fraction < 1; fraction += 0.002 {
			x, y := startX+fraction*(endX-startX), startY+fraction*(endY-startY)
			ink[int(offsetPixels+y*sidePixels)*size+int(offsetPixels+x*sidePixels)] = 255
		}
	}
	return DecodeSignature(EncodeSignature(ComputeSignature(ink, size)))
}

func TestCroppedSketchMatchesOnlyADistinctiveOriginal(t *testing.T) {
	var distinctive, templates []Signature
	for seed := range uint64(2 * minSampleCount) {
		distinctive, templates = append(distinctive, *drawSignature(seed, 20, 90)), append(templates, *drawSignature(seed%4, 10+float64(seed/4), 90))
	}
	findIndex := func(originals []Signature, signature *Signature) int {
		index, _ := NewCollection(originals).FindOriginal(signature, nil, originals)
		return index
	}
	require.Equal(t, 3, findIndex(distinctive, drawSignature(3, 4, 120)))
	require.Equal(t, -1, findIndex(distinctive, drawSignature(99, 20, 90)))
	require.Equal(t, -1, findIndex(templates, drawSignature(3, 4, 120)))
	require.Equal(t, 3, findIndex(templates, drawSignature(3, 10, 90)))
}
