package teacher

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

func TestOnlyHarmonicsAreAligned(t *testing.T) {
	waves := []wave{{0, 14}, {0, 9}, {0, -5}, {6, 6}, {-6, 6}}
	alignHarmonics(waves)
	require.Equal(t, []wave{{0, 15}, {0, 10}, {0, -5}, {6, 6}, {-6, 6}}, waves)
}

func TestToneLossIgnoresThePhaseOfABentHatch(t *testing.T) {
	r := &run{options: Options{HasLayout: true}, waves: []wave{{0, 5}}, warps: make([]registration.Warp, 1)}
	measureKeptEnergy := func(frequencyX, frequencyY float64) float32 {
		lines := plane.Generate(cropSize, cropSize, func(x, y int) float32 {
			return float32(math.Sin(2 * math.Pi * (frequencyX*float64(x) + frequencyY*float64(y))))
		})
		return 2 * new(nn.Tape).AddSquaredError(newTestShard(r).removeWaves(nn.NewConstant(nn.NewShape(1, cropSize, cropSize, 1), lines.Values)), nil, 0)
	}
	require.Less(t, measureKeptEnergy(0.005, 1.0/11), float32(0.15))
	require.Greater(t, measureKeptEnergy(1.0/11, 0), float32(0.9))
	r.warps = nil
	require.Greater(t, measureKeptEnergy(0, 1.0/11), float32(0.9), "an offset of the tile matches an aligned hatch")
}

func TestOnlyMarksOnBlankPaperGetTheWideToneLoss(t *testing.T) {
	t.Parallel()
	const size = 128
	measureShare := func(fillInk float32) float32 {
		pairs, random := phototest.DrawPairs(1, 8, size, 1, false), rand.New(rand.NewPCG(1, 0))
		for index := range pairs.GetCount() {
			outline := plane.DecodeBytes(pairs.GetSketch(index), size)[0]
			copy(pairs.GetSketch(index), plane.EncodeBytes(outline.CombineValues(registration.ComputeHull(outline), func(line, inside float32) float32 {
				return max(line, inside*max(fillInk, plane.ConvertBool(random.IntN(20) == 0)))
			})))
		}
		r, err := newRun(pairs, Options{HasLayout: true})
		require.NoError(t, err)
		require.NoError(t, r.analyzePairs(t.Context()))
		return r.measureSparseShare()
	}
	require.Equal(t, float32(1), measureShare(0))
	require.Zero(t, measureShare(0.2))
}

func TestSecondDirectionAtASideIsFoundAsAWave(t *testing.T) {
	t.Parallel()
	const size, period, sideWidth = 256, 12, 40
	findWaves := func(hasCrossHatch bool) []wave {
		pairs := phototest.DrawPairs(1, 8, size, 1, false)
		for index := range pairs.GetCount() {
			outline := plane.DecodeBytes(pairs.GetSketch(index), size)[0]
			_, right := findMiddleColumns(outline)
			hull := registration.ComputeHull(outline)
			copy(pairs.GetSketch(index), plane.EncodeBytes(plane.Generate(size, size, func(x, y int) float32 {
				isLine := (x+y)%period < 2 || hasCrossHatch && x > right-sideWidth && (x-y+period*size)%period < 2
				return max(outline.GetPixel(x, y), hull.GetPixel(x, y)*plane.ConvertBool(isLine))
			})))
		}
		r, err := newRun(pairs, Options{HasLayout: true})
		require.NoError(t, err)
		return r.waves
	}
	const cycleCount = tilePeriod / period
	require.Contains(t, []wave{{cycleCount, -cycleCount}, {-cycleCount, cycleCount}}, findWaves(true)[maxWaveCount-1])
	require.False(t, slices.ContainsFunc(findWaves(false), wave{1, 1}.crossesWave), "the outline is no second direction")
}

func TestRibsAtTheHemAreFoundAsAWave(t *testing.T) {
	t.Parallel()
	const size, period, hemHeight = 256, 6, 18
	pairs := phototest.DrawPairs(1, 8, size, 1, false)
	for index := range pairs.GetCount() {
		outline := plane.DecodeBytes(pairs.GetSketch(index), size)[0]
		hull, bottom := registration.ComputeHull(outline), outline.SelectAbove(0.5).FindBounds().Max.Y
		copy(pairs.GetSketch(index), plane.EncodeBytes(plane.Generate(size, size, func(x, y int) float32 {
			return max(outline.GetPixel(x, y), hull.GetPixel(x, y)*plane.ConvertBool(y > bottom-hemHeight && x%period < 2))
		})))
	}
	r, err := newRun(pairs, Options{HasLayout: true})
	require.NoError(t, err)
	require.True(t, r.hasHatch)
	require.Contains(t, []wave{{tilePeriod / period, 0}, {-tilePeriod / period, 0}}, r.waves[0])
}
