package proportion

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// measureDress returns the profile of a dress with sleeves that is warped by parameters, and has halfHeight pixels.
func measureDress(sleeveEnd, halfHeight float64, parameters Parameters) Profile {
	const size = 128
	region := plane.New(size, size)
	for y := -1.0; y <= 1; y += 0.005 {
		halfWidth := 0.4 + 0.1*y
		if y < sleeveEnd {
			halfWidth = 0.7
		}
		right, row := parameters.MapPoint(halfWidth, y)
		for x := range size {
			if math.Abs(float64(x)-size/2) < right*halfHeight {
				region.GetRow(int(size/2 + row*halfHeight))[x] = 1
			}
		}
	}
	return MeasureProfile(region)
}

// drawPairs gives each sketch another size, and a random error of its proportions.
func drawPairs(count int, style Parameters) (pairs []Pair) {
	random := rand.New(rand.NewPCG(1, 2))
	for range count {
		sleeveEnd, drawn := random.Float64()*0.8-0.6, style
		for term, deviation := range (Parameters{0.1, 0.05, 0.05, 0.05, 0.02, 0.02}) {
			drawn[term] += deviation * random.NormFloat64()
		}
		pairs = append(pairs, Pair{measureDress(sleeveEnd, 50, Parameters{}), measureDress(sleeveEnd, 35+15*random.Float64(), drawn)})
	}
	return pairs
}

func TestEstimateRecoversTheShapeOfAStyle(t *testing.T) {
	t.Parallel()
	for _, expected := range []Parameters{{-0.22}, {-0.12, 0, 0.22}, {-0.1, 0.1, 0, 0, 0.1}} {
		estimated := Estimate(append(drawPairs(150, expected), Pair{Photo: MeasureProfile(plane.New(8, 8))}))
		for _, y := range []float64{-0.6, 0, 0.6} {
			expectedX, expectedY := expected.MapPoint(0.5, y)
			mappedX, mappedY := estimated.MapPoint(0.5, y)
			require.Less(t, math.Hypot(mappedX-expectedX, mappedY-expectedY), 0.04, "%v for %v", estimated, expected)
		}
	}
}

func TestRandomErrorsAndFewPairsGiveTheIdentity(t *testing.T) {
	t.Parallel()
	require.Zero(t, Estimate(drawPairs(MinPairCount, Parameters{})))
	require.Zero(t, Estimate(drawPairs(MinPairCount-1, Parameters{-0.3})))
}

func TestSlightProportionsNeedMorePairs(t *testing.T) {
	t.Parallel()
	pairs := drawPairs(MinPairCount, Parameters{-0.095})
	require.Zero(t, Estimate(pairs))
	require.NotZero(t, Estimate(slices.Repeat(pairs, 4)))
}

func TestLimitedWarpKeepsTheOrderOfRows(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		limited := Parameters(rapid.SliceOfN(rapid.Float64Range(-1, 1), 6, 6).Draw(t, "parameters")).Limit()
		y := rapid.Float64Range(-1.2, 1.2).Draw(t, "y")
		_, upper := limited.MapPoint(0, y)
		_, lower := limited.MapPoint(0, y+0.01)
		require.Less(t, upper, lower)
	})
}
