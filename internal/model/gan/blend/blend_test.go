package blend

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/network"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

func drawLine(size, width int, ink float32) Layer {
	return Layer{Weight: 0.5, Ink: plane.Generate(size, size, func(x, _ int) float32 {
		return ink * plane.ConvertBool(x >= (size-width)/2 && x < (size+width)/2)
	})}
}

func TestThinAndThickPenGiveOneMediumLine(t *testing.T) {
	for _, scale := range []int{1, 2, 4} {
		size := 64 * scale
		row := TransportInk([]Layer{drawLine(size, scale, 1), drawLine(size, 5*scale, 1)}, TransportOptions{scale, 0.5, scale > 1}).GetRow(size / 2)
		var totalError float32
		for x, expected := range drawLine(size, 3*scale, 1).Ink.GetRow(0) {
			totalError += max(row[x]-expected, expected-row[x])
		}
		require.Less(t, totalError, 0.7*float32(scale), "the cross-fade's is twice the scale")
	}
}

func TestDenseSeamsStayApart(t *testing.T) {
	const size, first, period, seamCount = 256, 120, 6, 3
	drawSeams := func(width int) Layer {
		return Layer{Weight: 0.5, Ink: plane.Generate(size, size, func(x, _ int) float32 {
			return plane.ConvertBool(x >= first && x < first+seamCount*period && max(2*((x-first)%period)-5, 5-2*((x-first)%period)) < width)
		})}
	}
	row := TransportInk([]Layer{drawSeams(2), drawSeams(6)}, TransportOptions{4, 0.5, true}).GetRow(size / 2)
	gapInk := (row[first+period-1] + row[first+period] + row[first+2*period-1] + row[first+2*period]) / 4
	require.Less(t, gapInk, float32(0.5), "it is 0.8 with a detailWeight of 0")
}

func TestGrayInkIsCrossFaded(t *testing.T) {
	layers := []Layer{drawLine(32, 2, 0.4), drawLine(32, 12, 0.5)}
	require.Equal(t, CrossFade(layers), TransportInk(layers, TransportOptions{StrokeScale: 1}))
}

func TestMatchingFeaturesRestoresTheContrastOfStipple(t *testing.T) {
	random, layers := rand.New(rand.NewPCG(1, 1)), make([]Layer, 4)
	for i := range layers {
		ink := plane.Generate(16, 16, func(int, int) float32 { return plane.ConvertBool(random.IntN(3) == 0) })
		layers[i] = Layer{Weight: 0.25, Ink: ink}
	}
	uniform := plane.New(16, 16).Invert()
	fadedMean, fadedDeviation := CrossFade(layers).ComputeWeightedMoments(uniform)
	exterior := MatchFeatures(layers, uniform, 2, network.NewSketchFilters(3))
	require.LessOrEqual(t, slices.Max(exterior.Values), slices.Max(CrossFade(layers).Values))
	mean, deviation := MatchFeatures(layers, uniform, 0, network.NewSketchFilters(3)).ComputeWeightedMoments(uniform)
	require.InDelta(t, fadedMean, mean, 0.07)
	require.Greater(t, deviation, 1.4*fadedDeviation)
}
