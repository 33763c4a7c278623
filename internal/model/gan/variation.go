package gan

import (
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// displacePhoto moves the parts of a prepared photo smoothly, as a second drawing by the same hand would differ from the
// first. Without it, a style that has no random strokes would draw the same sketch for every seed.
func displacePhoto(prepared []uint8, size int, seed uint64) []uint8 {
	// The displacement is interpolated between gridSize×gridSize random offsets of up to maxOffset times the image's size.
	const gridSize, maxOffset = 8, 0.012
	random := rand.NewPCG(seed, 1)
	sampleCoordinates := func(getCoordinate func(x, y int) int) plane.Plane {
		offsets := plane.Generate(gridSize, gridSize, func(int, int) float32 { return float32(random.Uint64()%257)/128 - 1 })
		offsets = offsets.Resize(size, size)
		return plane.Generate(size, size, func(x, y int) float32 {
			return float32(getCoordinate(x, y)) + maxOffset*float32(size)*offsets.Values[y*size+x]
		})
	}
	sourceX, sourceY := sampleCoordinates(func(x, _ int) int { return x }), sampleCoordinates(func(_, y int) int { return y })
	return plane.EncodeBytes(plane.MapChannels(plane.DecodeBytes(prepared, size), func(channel plane.Plane) plane.Plane {
		return sourceX.CombineValues(sourceY, channel.SampleBilinear)
	})...)
}
