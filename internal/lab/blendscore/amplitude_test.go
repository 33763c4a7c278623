package blendscore

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHatchAmplitudeDoesNotDependOnItsPhase(t *testing.T) {
	const size, period = 32, 4
	cells := selectRegion(func(int) bool { return true })
	for phase := range period {
		hatch := sketch{pixels: make([]uint8, size*size), size: size}
		for index := range hatch.pixels {
			hatch.pixels[index] = uint8(255 * ((index/size + phase) % period / 2))
		}
		require.InDelta(t, math.Sqrt2/4, measureAmplitude(hatch, cells, 0.5, 0, 0.5), 1e-9)
		require.InDelta(t, 0, measureAmplitude(hatch, cells, 0.5, 0.5, 0), 1e-9)
	}
}
