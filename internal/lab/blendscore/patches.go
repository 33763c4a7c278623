package blendscore

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// maxComparedCount bounds the sketches that the full-resolution metrics read.
const maxComparedCount = 96

func convertSketches(tape *nn.Tape, sketches []uint8, size int) *nn.Tensor {
	ink := tape.NewInput(nn.NewShape(min(len(sketches)/(size*size), maxComparedCount), size, size, 1))
	for i := range ink.Values {
		ink.Values[i] = float32(sketches[i]) / 255
	}
	return ink
}

// MeasurePatchDistance returns the sliced Wasserstein distance between the 7×7 patches of two sets of size×size sketches, at
// full and half resolution, relative to the contrast of expected. It judges the strokes, wherever they are.
func MeasurePatchDistance(actual, expected []uint8, size int) (distance float64) {
	const patchSize, directionCount, scaleCount = 7, 32, 2
	var tape nn.Tape
	directions := tape.NewInput(nn.NewShape(patchSize, patchSize, 1, directionCount))
	nn.FillNormal(directions.Values, 1, rand.New(rand.NewPCG(5, 0)))
	sums := make([]float32, directionCount)
	nn.AddChannelSums(sums, directions.Values)
	for tap := range slices.Chunk(directions.Values, directionCount) {
		nn.AddScaledValues(tap, sums, -1.0/(patchSize*patchSize))
	}
	for scale := 1; scale <= scaleCount; scale++ {
		projectPatches := func(sketches []uint8) *nn.Tensor {
			return tape.Convolve(tape.AveragePool(convertSketches(&tape, sketches, size), scale), directions, nil, 1)
		}
		actualProjections, expectedProjections := projectPatches(actual), projectPatches(expected)
		for direction := range directionCount {
			first := tape.SliceChannels(actualProjections, direction, 1).Values
			second := tape.SliceChannels(expectedProjections, direction, 1).Values
			slices.Sort(first)
			slices.Sort(second)
			var sum float64
			for i := range first {
				sum += math.Abs(float64(first[i] - second[i]))
			}
			distance += sum / math.Sqrt(float64(len(second))*float64(nn.ComputeDotProduct(second, second)))
		}
	}
	return distance / (scaleCount * directionCount)
}

// MeasureDetailError returns the RMS difference between two sets of size×size sketches of the same photos, after a blur of
// one pixel, relative to the RMS of expected. It judges where the ink is.
func MeasureDetailError(actual, expected []uint8, size int) float64 {
	var tape nn.Tape
	taps := nn.NewGaussianTaps(1)
	target := tape.Blur(convertSketches(&tape, expected, size), taps)
	difference := tape.Combine(tape.Blur(convertSketches(&tape, actual, size), taps), 1, target, -1).Values
	return math.Sqrt(float64(nn.ComputeDotProduct(difference, difference) / nn.ComputeDotProduct(target.Values, target.Values)))
}
