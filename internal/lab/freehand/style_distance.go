package freehand

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const (
	windowSize    = 8
	windowStride  = 3
	minWindowInk  = 0.02
	quantileCount = 100
)

type window [windowSize][windowSize]float32

// cosineBasis is the matrix of the orthonormal DCT-II.
var cosineBasis = func() (basis window) {
	for frequency := range basis {
		for index := range basis[frequency] {
			wave := math.Cos(math.Pi * float64(frequency) * (float64(index) + 0.5) / windowSize)
			basis[frequency][index] = float32(wave * math.Sqrt(float64(min(frequency, 1)+1)/windowSize))
		}
	}
	return basis
}()

// transformRows returns the transposed DCT of the rows of w. Two calls give the two-dimensional DCT.
func (w *window) transformRows() *window {
	var result window
	for row := range w {
		for frequency := range cosineBasis {
			for index, value := range &w[row] {
				result[frequency][row] += value * cosineBasis[frequency][index]
			}
		}
	}
	return &result
}

// describeStyle returns the quantiles of each DCT coefficient over the inked windows of sketches.
func describeStyle(sketches []plane.Plane) []float32 {
	var coefficients [windowSize * windowSize][]float32
	for _, sketch := range sketches {
		for top := 0; top+windowSize <= sketch.Height; top += windowStride {
			for left := 0; left+windowSize <= sketch.Width; left += windowStride {
				var pixels window
				for row := range pixels {
					copy(pixels[row][:], sketch.GetRow(top + row)[left:])
				}
				if spectrum := pixels.transformRows().transformRows(); spectrum[0][0] > minWindowInk*windowSize {
					for index := range coefficients {
						coefficients[index] = append(coefficients[index], spectrum[index/windowSize][index%windowSize])
					}
				}
			}
		}
	}
	descriptor := make([]float32, len(coefficients)*quantileCount)
	for index, values := range coefficients {
		slices.Sort(values)
		for quantile := 0; quantile < quantileCount && len(values) > 0; quantile++ {
			descriptor[index*quantileCount+quantile] = values[(2*quantile+1)*len(values)/(2*quantileCount)]
		}
	}
	return descriptor
}

// computeStyleDistance sums the Wasserstein distances of the DCT coefficients, relative to those of blank paper.
func computeStyleDistance(actual, expected []plane.Plane) float64 {
	var distance, blankDistance float64
	actualDescriptor := describeStyle(actual)
	for index, value := range describeStyle(expected) {
		distance += math.Abs(float64(actualDescriptor[index] - value))
		blankDistance += math.Abs(float64(value))
	}
	return distance / (blankDistance + 1e-9)
}
