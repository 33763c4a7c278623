package retired

import (
	"math"
	"math/rand/v2"
	"sync"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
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
	return applyAffine(plane.Plane{Width: len(noise), Height: 1, Values: noise}, float32(1/math.Sqrt(meanSquare)), 0).Values
}

var noiseTablesBySize sync.Map

// cropNoise returns the noise planes of one sketch.
func cropNoise(size int, seed uint64) (planes []plane.Plane) {
	tables, isFound := noiseTablesBySize.Load(size)
	if !isFound {
		tables, _ = noiseTablesBySize.LoadOrStore(size, createNoiseTables(size))
	}
	offsetCount := uint64(noiseTableWidth - size)
	for _, table := range tables.([noisePlaneCount][]float32) {
		crop := table[(seed>>32)%offsetCount*noiseTableWidth+(seed>>32)/offsetCount%offsetCount:]
		planes = append(planes, plane.Generate(size, size, func(x, y int) float32 { return crop[y*noiseTableWidth+x] }))
	}
	return planes
}
