package teacher

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/gan/plane"
)

// drawSeamedPairs returns freehand pairs whose garments have one seam. The sketches draw it at seamOffset pixels from its position.
func drawSeamedPairs(penWidth, seamOffset int) *dataset.Pairs {
	const size, pairCount = 128, 4
	pairs, random := dataset.NewPairsWithChannels(pairCount, size, dataset.ColorChannelCount), rand.New(rand.NewPCG(1, 0))
	for index := range pairCount {
		shirt := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.8, Height: 0.7 + 0.1*random.Float64()}
		drawSeam := func(garment phototest.Shirt, offset, width int) plane.Plane {
			left := int(garment.CenterX*size) + offset - width/2
			return garment.DrawMask(size).MultiplyValues(plane.Generate(size, size, func(x, _ int) float32 {
				return plane.ConvertBool(x >= left && x < left+width)
			}))
		}
		photo := plane.MapChannels(shirt.DrawPhoto(size), drawSeam(shirt, 0, 2).Invert().MultiplyValues)
		shirt.CenterX += 0.06 * float64(2*(index%2)-1)
		mask := shirt.DrawMask(size)
		bare := mask.MultiplyValues(mask.Erode(float32(penWidth)).Invert()).Invert().MultiplyValues(drawSeam(shirt, seamOffset, penWidth).Invert())
		copy(pairs.GetPhoto(index), plane.EncodeBytes(photo...))
		copy(pairs.GetSketch(index), plane.EncodeBytes(bare.Invert()))
	}
	return pairs
}

func TestEdgeRewardIsSharpenedOnlyForThinLinesThatTraceThePhoto(t *testing.T) {
	for name, test := range map[string]struct {
		penWidth, seamOffset int
		expectedFactor       float32
	}{"thin": {1, 0, thinEdgeFactor}, "thick": {6, 0, 1}, "not traced": {1, 12, 1}} {
		r, err := newRun(drawSeamedPairs(test.penWidth, test.seamOffset), Options{})
		require.NoError(t, err)
		require.NoError(t, r.analyzePairs(t.Context()))
		r.scaleToneLoss()
		r.scaleEdgeReward()
		initialWeight := r.edgeWeight
		r.sharpenEdgeReward()
		require.InDelta(t, test.expectedFactor, r.edgeWeight/initialWeight, 0.01, name)
	}
}
