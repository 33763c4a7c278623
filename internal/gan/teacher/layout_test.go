package teacher

import (
	"math/rand/v2"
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
	// A registration that is 6 pixels off moves the sketch's marks by as much.
	require.NoError(t, r.updatePairs(t.Context(), func(index int) { r.warps[index][0][2] += 0.1 }))
	box := plane.DecodeBytes(r.registered[0], size)[0].SelectAbove(0.5).FindBounds()
	boxX := plane.DecodeBytes(r.prepared[0], size)[finder.ChannelCount+layout.BoxX]
	require.InDelta(t, 0.5, boxX.GetPixel((box.Min.X+box.Max.X)/2, size/2), 0.08)
}
