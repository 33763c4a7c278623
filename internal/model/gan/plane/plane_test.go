package plane

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func samplePlane(seed uint64) Plane {
	random := rand.New(rand.NewPCG(seed, 0))
	return Generate(1+random.IntN(20), 1+random.IntN(20), func(int, int) float32 { return random.Float32() })
}

func parseMask(rows ...string) Plane {
	return Generate(len(rows[0]), len(rows), func(x, y int) float32 { return ConvertBool(rows[y][x] == '#') })
}

func TestDistancesEqualExhaustiveSearch(t *testing.T) {
	for seed := range uint64(100) {
		mask := samplePlane(seed).SelectAbove(0.95)
		limit := float64(mask.Width + mask.Height)
		for index, actual := range mask.ComputeDistances().Values {
			expected := limit
			for other, value := range mask.Values {
				if value > 0 {
					offsetX, offsetY := index%mask.Width-other%mask.Width, index/mask.Width-other/mask.Width
					expected = min(expected, math.Hypot(float64(offsetX), float64(offsetY)))
				}
			}
			require.InDelta(t, expected, min(float64(actual), limit), 1e-4, "seed %d", seed)
		}
	}
}

func TestBlurEqualsDirectConvolution(t *testing.T) {
	for seed := range uint64(20) {
		image := samplePlane(seed)
		expected := Generate(image.Width, image.Height, func(x, y int) float32 {
			var sum, weightSum float32
			for tap := range 49 {
				offsetX, offsetY := tap%7-3, tap/7-3
				weight := float32(math.Exp(-0.5 * float64(offsetX*offsetX+offsetY*offsetY)))
				sum, weightSum = sum+weight*image.GetPixel(x+offsetX, y+offsetY), weightSum+weight
			}
			return sum / weightSum
		})
		require.InDeltaSlice(t, expected.Values, image.Blur(1).Values, 1e-5)
	}
}

func TestShrinkingPreservesTheMean(t *testing.T) {
	for seed := range uint64(50) {
		image := samplePlane(seed)
		require.InDelta(t, image.ComputeMean(), image.Resize((2*image.Width+2)/3, (image.Height+1)/2).ComputeMean(), 1e-5)
	}
}

func TestInterpolationReproducesARamp(t *testing.T) {
	ramp := Generate(8, 8, func(x, y int) float32 { return float32(x + 10*y) })
	require.InDelta(t, 37.25, ramp.SampleBilinear(2.25, 3.5), 1e-4)
	require.InDelta(t, 37.25, Remap([]Plane{ramp}, Plane{1, 1, []float32{2.25}}, Plane{1, 1, []float32{3.5}})[0].Values[0], 1e-4)
}

func TestOnlyEnclosedHolesAreFilledAndOnlySmallComponentsRemoved(t *testing.T) {
	mask := parseMask("#####..#", "#.#.#...", "###.#...")
	require.Equal(t, parseMask("#####...", "###.#...", "###.#..."), mask.FillHoles(9).KeepLargeComponents(0.5))
	require.Equal(t, mask, mask.FillHoles(0))
}

func TestOtsuThresholdSeparatesTwoModes(t *testing.T) {
	image := Plane{6, 1, []float32{1, 2, 1.5, 8, 9, 1}}
	require.Equal(t, parseMask("...##."), image.SelectAbove(image.ComputeOtsuThreshold()))
}
