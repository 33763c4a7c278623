package teacher

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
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
		row := r.prepared[0].planes[size/4*size/2:][:size/2]
		return 2 * slices.IndexFunc(row, func(planes [layout.PlaneCount]uint8) bool { return planes[layout.BoxX] > 127 })
	}
	initialCenter := locateCenter()
	// This shifts the registered sketch to the left.
	require.NoError(t, r.updatePairs(t.Context(), func(index int) { r.warps[index][0][2] += 0.15 }))
	require.Less(t, locateCenter(), initialCenter-5)
}

func TestCompactPhotoGivesTheInputsOfThePreparedOne(t *testing.T) {
	t.Parallel()
	const size, side = 128, 64
	pairs := phototest.DrawPairs(1, 1, size, 1, false)
	r, err := newRun(pairs, Options{HasLayout: true})
	require.NoError(t, err)
	prepared, tape := r.live.Prepare(pairs.GetPhoto(0)), new(nn.Tape)
	for _, offset := range []int{0, 31, size - side} {
		expected, actual := r.live.newInputs(tape, side), r.live.newInputs(tape, side)
		expected.loadCrop(prepared, size, offset, offset)
		actual.loadCompactCrop(compressPhoto(prepared, size), offset, offset)
		require.Equal(t, expected.photos.Values, actual.photos.Values)
		require.LessOrEqual(t, tape.AddSquaredError(actual.positions, expected.positions, 0), float32(offset%2)*0.05, "offset %d", offset)
	}
}
