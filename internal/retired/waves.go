package retired

import (
	"math"
	"math/cmplx"
	"slices"

	"github.com/sketchmix/sketchmix/internal/retired/nn"
)

// initialCycles cover the half plane of frequencies, in cycles per 12 pixels.
var initialCycles = [...][2]float32{
	{6, 0}, {0, 6}, {6, 6}, {4, 0}, {0, 4}, {4, 4}, {4, -4}, {3, 0}, {0, 3}, {3, 3}, {3, -3},
	{3.6, 1.7}, {3.6, -1.7}, {1.7, 3.6}, {1.7, -3.6}, {6, 3}, {3, 6},
}

const maxWaveCount = 2 * len(initialCycles)

// waves is a sum of plane waves. A sum of few waves is periodic over the whole garment by construction, which local
// statistics alone cannot enforce.
type waves struct {
	// frequencies has the shape [wave][x, y], in radians per frame unit, and weights the shape [wave][cosine, sine].
	// A wave whose weights are 0 has been removed.
	frequencies, weights, bias *nn.Parameter
	pixelsPerUnit              int
}

// newWaves returns the initial waves at one pixel per frame unit and, for a larger image, also at its full resolution.
func newWaves(imageSize int) *waves {
	const initialAmplitude = 0.3
	scales := slices.Compact([]int{1, imageSize / frameUnits})
	length := 2 * len(scales) * len(initialCycles)
	w := &waves{frequencies: nn.NewParameter(length), weights: nn.NewParameter(length), bias: nn.NewParameter(1), pixelsPerUnit: imageSize / frameUnits}
	for wave := range w.getCount() {
		cycles, scale := initialCycles[wave%len(initialCycles)], float32(scales[wave/len(initialCycles)])
		w.frequencies.Values[2*wave], w.frequencies.Values[2*wave+1] = cycles[0]*scale*math.Pi/6, cycles[1]*scale*math.Pi/6
		w.weights.Values[2*wave] = initialAmplitude / float32(len(scales))
	}
	return w
}

func (w *waves) getCount() int { return len(w.weights.Values) / 2 }

func (w *waves) getFrequency(wave int) (x, y float64) {
	return float64(w.frequencies.Values[2*wave]), float64(w.frequencies.Values[2*wave+1])
}

func (w *waves) setFrequency(wave int, x, y float64) {
	w.frequencies.Values[2*wave], w.frequencies.Values[2*wave+1] = float32(x), float32(y)
}

func (w *waves) getWeight(wave int) complex128 {
	return complex(float64(w.weights.Values[2*wave]), float64(w.weights.Values[2*wave+1]))
}

func (w *waves) getAmplitude(wave int) float64 { return cmplx.Abs(w.getWeight(wave)) }

// scaleWave multiplies a wave's amplitude by the magnitude of factor and delays it by its phase.
func (w *waves) scaleWave(wave int, factor complex128) {
	weight := w.getWeight(wave) * factor
	w.weights.Values[2*wave], w.weights.Values[2*wave+1] = float32(real(weight)), float32(imag(weight))
}

// measureDistance returns the distance between two frequencies, which are equivalent up to sign and aliasing.
func (w *waves) measureDistance(first, second int) float64 {
	firstX, firstY := w.getFrequency(first)
	secondX, secondY := w.getFrequency(second)
	distance, aliasPeriod := math.Inf(1), 2*math.Pi*float64(w.pixelsPerUnit)
	for _, sign := range [...]float64{1, -1} {
		distance = min(distance, math.Hypot(math.Remainder(firstX-sign*secondX, aliasPeriod), math.Remainder(firstY-sign*secondY, aliasPeriod)))
	}
	return distance
}

// pruneWaves removes faint waves, and moves the power of a wave to a stronger one of nearly the same frequency: the
// statistics hardly tell them apart, but together they beat.
func (w *waves) pruneWaves() {
	const minRelativeAmplitude, minDistance = 0.2, 0.7
	var maxAmplitude float64
	for wave := range w.getCount() {
		maxAmplitude = max(maxAmplitude, w.getAmplitude(wave))
	}
	for wave := range w.getCount() {
		amplitude := w.getAmplitude(wave)
		if amplitude <= minRelativeAmplitude*maxAmplitude {
			w.scaleWave(wave, 0)
			continue
		}
		for other := range w.getCount() {
			if otherAmplitude := w.getAmplitude(other); other != wave && otherAmplitude >= amplitude && w.measureDistance(wave, other) < minDistance {
				w.scaleWave(other, complex(math.Hypot(1, amplitude/otherAmplitude), 0))
				w.scaleWave(wave, 0)
				break
			}
		}
	}
}

// snapAlternatingWaves moves each wave that nearly alternates from unit to unit onto that frequency. It would otherwise
// beat with its own alias.
func (w *waves) snapAlternatingWaves() {
	const maxDistance = 0.5
	for wave := range w.getCount() {
		x, y := w.getFrequency(wave)
		nearestX, nearestY := math.Pi*math.Round(x/math.Pi), math.Pi*math.Round(y/math.Pi)
		if (nearestX != 0 || nearestY != 0) && math.Hypot(nearestX-x, nearestY-y) < maxDistance {
			w.setFrequency(wave, nearestX, nearestY)
			w.weights.Values[2*wave+1] = 0 // The sine vanishes at the center of every unit.
		}
	}
}

// gridCycles are the frequencies, in cycles per unit, of patterns with a period of up to 6 whole units.
var gridCycles = []float64{0, 1. / 6, 1. / 5, 1. / 4, 1. / 3, 2. / 5, 1. / 2, 3. / 5, 2. / 3}

// findGridFrequency returns the nearest frequency of gridCycles, with the same sign.
func findGridFrequency(frequency float64) (nearest float64) {
	for _, cycles := range gridCycles {
		if candidate := math.Copysign(2*math.Pi*cycles, frequency); math.Abs(candidate-frequency) < math.Abs(nearest-frequency) {
			nearest = candidate
		}
	}
	return nearest
}

// snapGridWaves moves each wave that is close to a grid frequency onto it. Its harmonics then keep their phases, and it
// coincides with the same hatch of another style.
func (w *waves) snapGridWaves() {
	const maxDistance = 0.13
	for wave := range w.getCount() {
		x, y := w.getFrequency(wave)
		if nearestX, nearestY := findGridFrequency(x), findGridFrequency(y); max(math.Abs(nearestX-x), math.Abs(nearestY-y)) < maxDistance {
			w.setFrequency(wave, nearestX, nearestY)
		}
	}
}
