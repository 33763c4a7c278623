package retired

import (
	"math"
	"math/rand/v2"
	"sync"
)

// The noise planes. All derive from the same white noise, so that similar textures of two styles coincide in a blend.
const (
	whiteNoise = iota
	smoothNoise
	noisePlaneCount
)

// noiseTableWidth is the width and height of the periodic tables from which each image takes a crop.
const noiseTableWidth = 192

// createNoiseTables returns planes of unit variance for images of the given size.
func createNoiseTables(size int) (tables [noisePlaneCount][]float32) {
	random, white := rand.New(rand.NewPCG(0, 0)), make([]float32, noiseTableWidth*noiseTableWidth)
	for i := range white {
		white[i] = float32(random.NormFloat64())
	}
	scale := size / frameUnits
	return [...][]float32{whiteNoise: blurNoise(white, (scale*scale-1)/4), smoothNoise: blurNoise(white, 2*scale*scale)}
}

// blurNoise applies a 3×3 binomial filter passCount times, with wrap-around, and restores the unit variance.
func blurNoise(noise []float32, passCount int) []float32 {
	for range passCount {
		for _, stride := range [...]int{1, noiseTableWidth} {
			blurred := make([]float32, len(noise))
			for i, value := range noise {
				blurred[i] = (noise[(i+len(noise)-stride)%len(noise)] + 2*value + noise[(i+stride)%len(noise)]) / 4
			}
			noise = blurred
		}
	}
	var meanSquare float64
	for _, value := range noise {
		meanSquare += float64(value*value) / float64(len(noise))
	}
	scaled := make([]float32, len(noise))
	addScaled(scaled, noise, float32(1/math.Sqrt(meanSquare)))
	return scaled
}

var noiseTablesBySize sync.Map

func getNoiseTables(size int) [noisePlaneCount][]float32 {
	tables, isFound := noiseTablesBySize.Load(size)
	if !isFound {
		tables, _ = noiseTablesBySize.LoadOrStore(size, createNoiseTables(size))
	}
	return tables.([noisePlaneCount][]float32)
}
