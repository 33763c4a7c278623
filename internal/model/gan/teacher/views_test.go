package teacher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
)

func TestTwoViewsBecomeOneUnlessThePhotoHasTwoGarments(t *testing.T) {
	const size = 128
	shirt := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.7, Height: 0.7}
	left := phototest.Shirt{CenterX: 0.26, CenterY: 0.5, Width: 0.38, Height: 0.4}
	right := phototest.Shirt{CenterX: 0.74, CenterY: 0.5, Width: 0.38, Height: 0.4}
	computeMaximum := func(first, second float32) float32 { return max(first, second) }
	twoViews := plane.EncodeBytes(left.DrawOutline(size, 1).CombineValues(right.DrawOutline(size, 1), computeMaximum))
	twoShirts := left.DrawMask(size).CombineValues(right.DrawMask(size), computeMaximum).Invert()
	pairs := dataset.NewPairsWithChannels(2, size, dataset.ColorChannelCount)
	copy(pairs.GetPhoto(0), plane.EncodeBytes(shirt.DrawPhoto(size)...))
	copy(pairs.GetPhoto(1), plane.EncodeBytes(twoShirts, twoShirts, twoShirts))
	copy(pairs.GetSketch(0), twoViews)
	copy(pairs.GetSketch(1), twoViews)

	selected, err := SelectFirstViews(t.Context(), pairs, true)
	require.NoError(t, err)
	region := registration.FindRegion(plane.DecodeBytes(selected.GetSketch(0), size)[0]).SelectAbove(0.5)
	require.Greater(t, plane.ComputeOverlap(region, shirt.DrawMask(size)), float32(0.85))
	require.Equal(t, twoViews, selected.GetSketch(1))
	require.Equal(t, twoViews, pairs.GetSketch(0))
}
