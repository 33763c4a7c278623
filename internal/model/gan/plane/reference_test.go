package plane

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateNoise(random *rand.Rand, width, height int) Plane {
	return Generate(width, height, func(int, int) float32 { return random.Float32() })
}

func TestDilateSelectsThePixelsWithinTheRadius(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		mask, radius := generateNoise(random, 1+random.IntN(40), 1+random.IntN(40)).SelectAbove(0.99), float32(random.IntN(40))/4
		if mask.Values[random.IntN(len(mask.Values))] = 1; radius == 0.25 {
			radius = 50
		}
		require.Equal(t, mask.ComputeDistances().SelectAbove(radius).Invert(), mask.Dilate(radius), "radius %g", radius)
	}
}

// The garment finder uses ComputeEdges and Resize, so their rounding is part of the pixels of stored generators.
func TestVectorizedFiltersRoundLikeScalarCode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	shrinkRows := func(source Plane, rowCount int) Plane {
		return Generate(rowCount, source.Width, func(row, x int) (sum float32) {
			for y := range source.Height {
				overlap := max(0, min((row+1)*source.Height, (y+1)*rowCount)-max(row*source.Height, y*rowCount))
				sum += float32(float32(overlap) / float32(source.Height) * source.GetPixel(x, y))
			}
			return sum
		})
	}
	for _, size := range [][4]int{{64, 64, 32, 32}, {48, 35, 20, 17}, {5, 3, 1, 2}, {1, 7, 1, 3}} {
		channels := []Plane{generateNoise(random, size[0], size[1]), generateNoise(random, size[0], size[1])}
		require.Equal(t, shrinkRows(shrinkRows(channels[0], size[3]), size[2]), channels[0].Resize(size[2], size[3]))
		require.Equal(t, Generate(size[0], size[1], func(x, y int) (sum float32) {
			for _, channel := range channels {
				slopeX, slopeY := channel.ComputeGradient(x, y)
				sum += float32(slopeX*slopeX) + float32(slopeY*slopeY)
			}
			return float32(math.Sqrt(float64(sum)))
		}), ComputeEdges(channels...))
	}
}

func TestRemapInkMatchesRemap(t *testing.T) {
	const size = 24
	random := rand.New(rand.NewPCG(1, 3))
	ink := EncodeBytes(generateNoise(random, size, size).SelectAbove(0.95).MultiplyValues(generateNoise(random, size, size)))
	source := DecodeBytes(ink, size)
	sourceX, sourceY := generateNoise(random, 40, 30).applyAffine(size+6, -3), generateNoise(random, 40, 30).applyAffine(size+6, -3)
	require.InDeltaSlice(t, EncodeBytes(Remap(source, sourceX, sourceY)...), RemapInk(ink, size, sourceX, sourceY), 1)
}
