package teacher

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/gan/finder"
	"github.com/sketchmix/sketchmix/internal/gan/layout"
	"github.com/sketchmix/sketchmix/internal/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/gan/plane"
)

func TestLayoutTeacherLearnsABeltThatThePhotoLacks(t *testing.T) {
	t.Parallel()
	const size = 256
	drawBelt := func(shirt phototest.Shirt) plane.Plane {
		return phototest.Shirt{CenterX: shirt.CenterX, CenterY: shirt.CenterY, Width: shirt.Width / 3, Height: 0.08}.DrawMask(size)
	}
	pairs, random := phototest.DrawPairs(1, 8, size, 1, false), rand.New(rand.NewPCG(1, 0))
	for index := range pairs.GetCount() {
		shirt := phototest.SampleShirt(random)
		paper := shirt.DrawOutline(size, 1).Invert().MultiplyValues(drawBelt(shirt).Invert())
		copy(pairs.GetSketch(index), plane.EncodeBytes(paper.Invert()))
	}
	trained, err := Train(t.Context(), pairs, Options{HasLayout: true, StepCount: 120})
	require.NoError(t, err)
	shirt := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.8, Height: 0.8}
	ink := plane.DecodeBytes(trained.Draw(trained.Prepare(plane.EncodeBytes(shirt.DrawPhoto(size)...)), 0), size)[0]
	beltInk, _ := ink.ComputeWeightedMoments(drawBelt(shirt))
	shirt.CenterY += 0.15
	otherInk, _ := ink.ComputeWeightedMoments(drawBelt(shirt))
	require.Greater(t, beltInk, float32(0.7))
	require.Less(t, otherInk, float32(0.1))
}

func TestFreehandPairTakesTheLayoutOfItsSketch(t *testing.T) {
	t.Parallel()
	const size = 128
	r, err := newRun(phototest.DrawPairs(1, 4, size, 1, true), Options{HasLayout: true})
	require.NoError(t, err)
	require.NoError(t, r.analyzePairs(t.Context()))
	locateCenter := func() int {
		row := plane.DecodeBytes(r.prepared[0], size)[finder.ChannelCount+layout.BoxX].GetRow(size / 2)
		return slices.IndexFunc(row, func(value float32) bool { return value > 0.5 })
	}
	initialCenter := locateCenter()
	// This shifts the registered sketch to the left.
	require.NoError(t, r.updatePairs(t.Context(), func(index int) { r.warps[index][0][2] += 0.15 }))
	require.Less(t, locateCenter(), initialCenter-5)
}
