package retired

import (
	"math/cmplx"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const (
	// A style has wavesPerScale waves at one pixel per frame unit and, in a larger image, as many at its full resolution.
	wavesPerScale = 17
	// waveShiftRange is the range of a sketch's offset into the waves, in frame units: a multiple of the common hatch periods.
	waveShiftRange = 12
)

// waves is a sum of plane waves. frequencies has the shape [wave][x, y], in radians per frame unit, and weights the shape
// [wave][cosine, sine].
type waves struct{ frequencies, weights, bias []float32 }

// listPhasors returns exp(i·frequency·coordinate) for size pixels, after a shift of shiftUnits frame units.
func listPhasors(frequency float32, size int, shiftUnits uint64) []complex64 {
	phasors := make([]complex64, size+waveShiftRange*size/frameUnits)
	value := cmplx.Rect(1, float64(frequency)*float64(getPixelCenter(-len(phasors)/2, size)-0.5))
	step := cmplx.Rect(1, float64(frequency)*(frameUnits/float64(size)))
	for i := range phasors {
		phasors[i], value = complex64(value), value*step
	}
	return phasors[int(shiftUnits)*size/frameUnits:][:size]
}

func (w waves) drawWaves(size int, seed uint64) plane.Plane {
	sum := plane.Generate(size, size, func(int, int) float32 { return w.bias[0] })
	for i := 0; i < len(w.weights); i += 2 {
		columns := listPhasors(w.frequencies[i], size, seed/waveShiftRange%waveShiftRange)
		cosineWeight, sineWeight := w.weights[i], w.weights[i+1]
		for y, row := range listPhasors(w.frequencies[i+1], size, seed%waveShiftRange) {
			cosineFactor := float32(cosineWeight*real(row)) + float32(sineWeight*imag(row))
			sineFactor := float32(sineWeight*real(row)) - float32(cosineWeight*imag(row))
			for x, column := range columns {
				sum.Values[y*size+x] += float32(cosineFactor*real(column)) + float32(sineFactor*imag(column))
			}
		}
	}
	return sum
}
