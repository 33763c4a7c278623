package registration

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

func TestGradientEqualsFiniteDifferences(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	o := newObjective(phototest.SampleShirt(random).DrawMask(32), phototest.SampleShirt(random).DrawMask(32), 32, 2)
	warp := Warp{{0.93, 0.02, 0.01}, {0.03, 0.91, 0.02}}
	_, gradients := o.computeCorrelation(&warp)
	for axis := range gradients {
		for node, gradient := range gradients[axis] {
			const step = 0.004
			higher, lower := warp, warp
			higher[axis][affineCount+node], lower[axis][affineCount+node] = step, -step
			high, _ := o.computeCorrelation(&higher)
			low, _ := o.computeCorrelation(&lower)
			require.InDelta(t, (high-low)/(2*step), gradient, 0.002)
		}
	}
}

func TestRegisterMovesAFreehandSketchOntoItsGarment(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	for range 8 {
		photographed, drawn := phototest.SampleShirt(random), phototest.SampleShirt(random)
		sketch, expected := drawn.DrawOutline(128, 2), photographed.DrawOutline(128, 2)
		warp := Register(FindRegion(sketch), photographed.DrawMask(128))
		require.Greater(t, plane.ComputeOverlap(warp.Apply(sketch)[0].SelectAbove(0.5), expected), float32(0.7))
		warp.Refine(sketch, expected)
		require.Greater(t, plane.ComputeOverlap(warp.Apply(sketch)[0].SelectAbove(0.5), expected), float32(0.9))
	}
}

func TestRegisterLeavesBlankImagesInPlace(t *testing.T) {
	require.Equal(t, NewIdentity(), Register(FindRegion(plane.New(16, 16)), plane.New(16, 16)))
}

func TestHullBridgesGapsInADashedOutline(t *testing.T) {
	shirt := phototest.SampleShirt(rand.New(rand.NewPCG(3, 0)))
	dashes := plane.Generate(128, 128, func(x, y int) float32 { return plane.ConvertBool((x+y)%10 < 6) })
	hull := ComputeHull(shirt.DrawOutline(128, 1).MultiplyValues(dashes))
	require.Greater(t, plane.ComputeOverlap(hull, shirt.DrawMask(128)), float32(0.9))
}

func TestAlignmentTestTellsAHaloFromDisplacement(t *testing.T) {
	var halo, freehand AlignmentTest
	random := rand.New(rand.NewPCG(4, 0))
	for range 16 {
		mask := phototest.SampleShirt(random).DrawMask(64)
		for test, sketch := range map[*AlignmentTest]plane.Plane{
			&halo:     mask.Dilate(3).MultiplyValues(mask.Dilate(2).Invert()),
			&freehand: phototest.SampleShirt(random).DrawOutline(64, 1),
		} {
			warp := Register(mask, FindRegion(sketch))
			test.AddPair(mask, sketch, &warp)
		}
	}
	require.Greater(t, halo.ComputeAlignment(), 0.9)
	require.Less(t, freehand.ComputeAlignment(), 0.4)
}
