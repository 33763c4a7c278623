package teacher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

func TestOnlyABrushInTheFoldsGetsTheRewardForValleys(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		penWidth, offsetFactor int
		expected               bool
	}{"brush": {5, 1, true}, "pen": {2, 1, false}, "center line": {5, 0, false}} {
		pairs := drawSeamedPairs(test.penWidth, test.offsetFactor)
		for index := range pairs.GetCount() { // The dark seam becomes a fold.
			photo := plane.MapChannels(plane.DecodeBytes(pairs.GetPhoto(index), pairs.Size), func(channel plane.Plane) plane.Plane { return channel.Blur(1) })
			copy(pairs.GetPhoto(index), plane.EncodeBytes(photo...))
		}
		_, weight := measureEdgeWeights(t, pairs, Options{HasLayout: true})
		require.Equal(t, test.expected, weight == valleyWeight, "%s has the weight %g", name, weight)
	}
}

func TestValleyRewardPeaksInsideADarkFold(t *testing.T) {
	const side, center = 32, 16
	r := &run{fineTaps: nn.NewGaussianTaps(valleyFineSigma), ridgeTaps: nn.NewGaussianTaps(valleyCoarseSigma)}
	photos := nn.NewConstant(nn.NewShape(1, side, side, finder.ChannelCount), make([]float32, side*side*finder.ChannelCount))
	for y := range side {
		for x := center - 1; x <= center+1; x++ {
			photos.Values[photos.GetOffset(0, y, x)+1] = -1
		}
	}
	row := newTestShard(r).computeValleyRewards(photos).Values[center*side:][:side]
	require.Greater(t, row[center], max(row[center+1], 0.3))
	require.Negative(t, row[center+3])
}
