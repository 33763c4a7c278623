package teacher

import (
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"

	"gonum.org/v1/gonum/dsp/fourier"

	"github.com/sketchmix/sketchmix/internal/gan/unet"
	"github.com/sketchmix/sketchmix/internal/nn"
)

const (
	// tilePeriod is the side of the tile in pixels.
	tilePeriod = tileSize * unet.BlockSize
	// minProminence is the power of a hatch's frequency relative to the lower and higher frequencies in its direction.
	minProminence = 1.5
)

// initializeTile starts each plane of the tile as one of the periodic patterns of the sketches, if they have any. Gradient
// descent from noise forms only short, crooked stripes.
func (r *run) initializeTile(random *rand.Rand) {
	tile, prominences := r.live.tile, computeProminences(r.measureSpectrum())
	nn.FillNormal(tile.Values, 0.1, random)
	for planeIndex := range tileChannelCount / blockArea {
		peak := slices.Index(prominences, slices.Max(prominences))
		if prominences[peak] < minProminence {
			return
		}
		cyclesX, cyclesY := peak%tilePeriod, peak/tilePeriod
		for pixel := range tilePeriod * tilePeriod {
			x, y := pixel%tilePeriod, pixel/tilePeriod
			channel := planeIndex*blockArea + y%unet.BlockSize*unet.BlockSize + x%unet.BlockSize
			wave := math.Cos(2 * math.Pi * float64(cyclesX*x+cyclesY*y) / tilePeriod)
			tile.Values[tile.GetOffset(0, y/unet.BlockSize, x/unet.BlockSize)+channel] = 0.6 * float32(wave)
		}
		for neighbor := range 9 {
			x, y := cyclesX+neighbor%3-1, cyclesY+neighbor/3-1
			prominences[getFrequencyIndex(x, y)], prominences[getFrequencyIndex(-x, -y)] = 0, 0
		}
	}
}

func getFrequencyIndex(cyclesX, cyclesY int) int {
	return (cyclesY+2*tilePeriod)%tilePeriod*tilePeriod + (cyclesX+2*tilePeriod)%tilePeriod
}

// measureSpectrum returns the summed power spectrum of the centers of a sample of the sketches.
func (r *run) measureSpectrum() []float64 {
	powers, transform := make([]float64, tilePeriod*tilePeriod), fourier.NewCmplxFFT(tilePeriod)
	margin := (r.pairs.Size - tilePeriod) / 2
	for _, index := range spreadIndices(r.pairs.GetCount(), 2*alignmentSampleCount) {
		var columns [tilePeriod][tilePeriod]complex128
		var line [tilePeriod]complex128
		sketch := r.decodeSketch(index)
		for y := range tilePeriod {
			for x := range line {
				line[x] = complex(float64(sketch.GetPixel(margin+x, margin+y)), 0)
			}
			for x, coefficient := range transform.Coefficients(line[:], line[:]) {
				columns[x][y] = coefficient
			}
		}
		for x := range columns {
			for y, coefficient := range transform.Coefficients(line[:], columns[x][:]) {
				powers[getFrequencyIndex(x, y)] += real(coefficient * cmplx.Conj(coefficient))
			}
		}
	}
	return powers
}

// computeProminences compares each frequency with its neighbors in the same direction, because straight outlines raise the
// power of a whole direction.
func computeProminences(powers []float64) []float64 {
	const neighborDistance, minCycleCount = 2, 3
	prominences := make([]float64, len(powers))
	for y := -tilePeriod / 2; y < tilePeriod/2; y++ {
		for x := -tilePeriod / 2; x < tilePeriod/2; x++ {
			if radius := math.Hypot(float64(x), float64(y)); radius >= minCycleCount {
				stepX := int(math.Round(neighborDistance * float64(x) / radius))
				stepY := int(math.Round(neighborDistance * float64(y) / radius))
				neighbors := max(powers[getFrequencyIndex(x-stepX, y-stepY)], powers[getFrequencyIndex(x+stepX, y+stepY)])
				prominences[getFrequencyIndex(x, y)] = powers[getFrequencyIndex(x, y)] / (neighbors + 1)
			}
		}
	}
	return prominences
}
