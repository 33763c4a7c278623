package fidelity

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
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

// profileShadedHatches draws shirts of 256 pixels with a hatch that becomes a cross-hatch at their right side. The pen moves by
// offsetStep pixels from one shirt to the next. A positive ringInk adds a ring.
func profileShadedHatches(period, offsetStep float64, ringInk float32) (profiles []Profile) {
	const size = 2 * testSize
	random := rand.New(rand.NewPCG(0, 0))
	for index := range 16 {
		shirt, offset := phototest.SampleShirt(random), offsetStep*float64(index)
		mask, outline := shirt.DrawMask(size), shirt.DrawOutline(size, 2)
		ringX, ringY := size*(shirt.CenterX-0.1*random.Float64()), size*(shirt.CenterY+0.3*(random.Float64()-0.5))
		drawLines := func(position int) float32 {
			return 0.8 * float32(max(0, 1-math.Abs(math.Remainder(float64(position)+offset, period))/2))
		}
		profiles = append(profiles, ComputeProfile(plane.Generate(size, size, func(x, y int) float32 {
			hatch := max(drawLines(x+y), drawLines(x-y)*plane.ConvertBool(float64(x) > size*(shirt.CenterX+0.1*shirt.Width)))
			ring := ringInk * float32(max(0, 1-math.Abs(math.Hypot(float64(x)-ringX, float64(y)-ringY)-5)/1.5))
			return max(outline.GetPixel(x, y), mask.GetPixel(x, y)*max(hatch, ring))
		}), mask))
	}
	return profiles
}

func TestHatchThatBecomesACrossHatchLosesNoMark(t *testing.T) {
	t.Parallel()
	generated := profileShadedHatches(8, 2, 0) // A teacher rounds the period, and moves its tile by whole blocks.
	difference := mustCompareProfiles(t, generated, profileShadedHatches(8.4, 1.3, 0))
	require.Less(t, difference.Loss, 0.6, difference.Description)
	require.True(t, mustCompareProfiles(t, generated, profileShadedHatches(8.4, 1.3, 1)).IsVisible(), "lost ring")
}
