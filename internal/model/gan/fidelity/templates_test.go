package fidelity

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// listLatticeProfiles has only what compareTemplates reads.
func listLatticeProfiles(lineInk, crossingInk float32) (profiles []Profile) {
	const period = 6
	for range 8 {
		mask := plane.Generate(testSize, testSize, func(x, y int) float32 { return plane.ConvertBool(min(x, y) > 10 && max(x, y) < testSize-10) })
		sketch := plane.Generate(testSize, testSize, func(x, y int) float32 {
			isColumn, isRow := x%period == 0, y%period == 0
			return mask.GetPixel(x, y) * max(lineInk*plane.ConvertBool(isColumn || isRow), crossingInk*plane.ConvertBool(isColumn && isRow))
		})
		profiles = append(profiles, Profile{layered: newLayeredSketch(sketch, mask, mask)})
	}
	return profiles
}

func TestLatticeWithDarkerCrossingsLosesNoMark(t *testing.T) {
	t.Parallel()
	difference := templateScales[1].compareTemplates(listLatticeProfiles(0.22, 1), listLatticeProfiles(0.6, 0.6), 2)
	require.Less(t, difference.Loss, 0.4, "real hatches vary by seed, and need a margin")
}

// listPocketProfiles returns sketches of a square pocket whose corners have cornerRadius. Its ink is pocketInk.
func listPocketProfiles(cornerRadius float64, pocketInk float32) (profiles []Profile) {
	const halfSide = 16
	mask := plane.Generate(testSize, testSize, func(x, y int) float32 { return plane.ConvertBool(min(x, y) > 10 && max(x, y) < testSize-10) })
	for index := range 8 {
		sketch := plane.Generate(testSize, testSize, func(x, y int) float32 {
			offsetX, offsetY := math.Abs(float64(x-50-3*index))-halfSide+cornerRadius, math.Abs(float64(y-50))-halfSide+cornerRadius
			distance := math.Hypot(max(offsetX, 0), max(offsetY, 0)) + min(max(offsetX, offsetY), 0) - cornerRadius
			return pocketInk * float32(max(0, 1-math.Abs(distance)/1.2))
		})
		profiles = append(profiles, Profile{layered: newLayeredSketch(sketch, mask, mask)})
	}
	return profiles
}

func TestPocketWithRoundCornersIsNotLost(t *testing.T) {
	t.Parallel()
	drawings := listPocketProfiles(0, 1)
	require.Less(t, templateScales[1].compareTemplates(listPocketProfiles(5, 1), drawings, 2).Loss, 0.4, "round corners")
	require.True(t, templateScales[1].compareTemplates(listPocketProfiles(0, 0), drawings, 2).IsVisible(), "no pocket")
}
