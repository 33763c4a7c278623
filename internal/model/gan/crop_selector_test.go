package gan

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

func TestSelectorPrefersTheCellWithLargeErrors(t *testing.T) {
	selector, random, center := new(cropSelector), rand.New(rand.NewPCG(1, 0)), make([]uint8, finder.ChannelCount+layout.PlaneCount)
	var acceptedCounts [2]int
	for attempt := range 2000 {
		half := attempt % 2
		center[finder.ChannelCount+layout.BoxY] = uint8(255 * half)
		if selector.acceptCrop(center, random) {
			acceptedCounts[half]++
			selector.recordErrors(nn.NewConstant(nn.NewShape(1, 1, 1, 1), []float32{float32(1 + half)}))
		}
	}
	require.InDelta(t, 125, acceptedCounts[0], 30)
	require.Equal(t, 1000, acceptedCounts[1])
}
