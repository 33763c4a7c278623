package teacher

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/gan/plane"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// drawSeamedPairs returns freehand pairs whose garments have one seam. The sketches multiply its distance from the center
// by offsetFactor.
func drawSeamedPairs(penWidth, offsetFactor int) *dataset.Pairs {
	const size, pairCount = 128, 6
	pairs, random := dataset.NewPairsWithChannels(pairCount, size, dataset.ColorChannelCount), rand.New(rand.NewPCG(1, 0))
	for index := range pairCount {
		shirt := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.8, Height: 0.7 + 0.1*random.Float64()}
		seamOffset := 16 * (index%3 - 1)
		drawSeam := func(garment phototest.Shirt, offset, width int) plane.Plane {
			left := int(garment.CenterX*size) + offset - width/2
			return garment.DrawMask(size).MultiplyValues(plane.Generate(size, size, func(x, _ int) float32 {
				return plane.ConvertBool(x >= left && x < left+width)
			}))
		}
		photo := plane.MapChannels(shirt.DrawPhoto(size), drawSeam(shirt, seamOffset, 2).Invert().MultiplyValues)
		shirt.CenterX += 0.06 * float64(2*(index%2)-1)
		mask := shirt.DrawMask(size)
		bare := mask.MultiplyValues(mask.Erode(float32(penWidth)).Invert()).Invert()
		bare = bare.MultiplyValues(drawSeam(shirt, offsetFactor*seamOffset, penWidth).Invert())
		copy(pairs.GetPhoto(index), plane.EncodeBytes(photo...))
		copy(pairs.GetSketch(index), plane.EncodeBytes(bare.Invert()))
	}
	return pairs
}

func TestEdgeRewardDependsOnThePenAndOnTracing(t *testing.T) {
	for name, test := range map[string]struct {
		penWidth, offsetFactor int
		hasLayout              bool
		expectedFactor         float32
	}{
		"thin": {1, 1, false, thinEdgeFactor}, "thick": {6, 1, false, 1}, "center line": {1, 0, false, 0},
		"thin in -v3": {1, 1, true, thinEdgeFactor}, "thick in -v3": {6, 1, true, thickEdgeFactor},
	} {
		r, err := newRun(drawSeamedPairs(test.penWidth, test.offsetFactor), Options{HasLayout: test.hasLayout})
		require.NoError(t, err)
		require.NoError(t, r.analyzePairs(t.Context()))
		r.scaleToneLoss()
		r.scaleEdgeReward()
		initialWeight := r.edgeWeight
		r.sharpenEdgeReward()
		require.InDelta(t, test.expectedFactor, r.edgeWeight/initialWeight, 0.01, name)
	}
}

func TestEdgeRewardEndsAtTheDarknessOfTheDrawnLines(t *testing.T) {
	shape := nn.NewShape(1, 16, 16, 1)
	createImage := func(value float32) *nn.Tensor { return nn.NewConstant(shape, slices.Repeat([]float32{value}, 256)) }
	fakes, targets, rewards := createImage(0.2), createImage(0), createImage(1).Values
	targets.Values[200], fakes.Values[1], fakes.Values[2], rewards[2] = 0.5, 0.6, 0.6, -1
	limitRewards(rewards, fakes, targets, createImage(1))
	require.Equal(t, []float32{1, 0, -1}, rewards[:3])
}
