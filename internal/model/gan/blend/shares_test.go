package blend

import (
	"fmt"
	"image"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

const largestSize = 256

var testGarment = image.Rect(50, 30, 206, 226)

// testStyle draws the interior of testGarment. Its marks cover markArea.
type testStyle struct {
	name     string
	markArea image.Rectangle
	isFlat   bool
	getInk   func(x, y int) float32
}

func listTestStyles() []testStyle {
	interior := testGarment.Inset(2)
	fill := func(ink float32) func(int, int) float32 { return func(int, int) float32 { return ink } }
	return []testStyle{
		{"outline", interior, true, fill(0)},
		{"fill", interior, true, fill(0.92)},
		{"dark wash", interior, true, fill(0.72)},
		{"wash", interior, true, fill(0.3)},
		{"hem", image.Rect(interior.Min.X, 204, interior.Max.X, interior.Max.Y), true, fill(0.9)},
		{"belt", image.Rect(interior.Min.X, 120, interior.Max.X, 130), true, fill(1)},
		{"hatch", interior, false, func(x, y int) float32 { return plane.ConvertBool((x+y)%7 < 2) }},
		{"seams", interior, false, func(x, _ int) float32 { return plane.ConvertBool(x%24 == 0) }},
	}
}

// drawSketch adds a generator's noise. Its lengths are divided by largestSize/size.
func (s testStyle) drawSketch(size int, random *rand.Rand) plane.Plane {
	return plane.Generate(largestSize, largestSize, func(x, y int) float32 {
		if point := image.Pt(x, y); point.In(s.markArea) {
			return s.getInk(x, y) * (1 - 0.03*random.Float32())
		} else if !point.In(testGarment.Inset(2)) {
			return plane.ConvertBool(point.In(testGarment))
		}
		return 0
	}).Resize(size, size)
}

func selectArea(area image.Rectangle, size int) plane.Plane {
	return plane.Generate(largestSize, largestSize, func(x, y int) float32 { return plane.ConvertBool(image.Pt(x, y).In(area)) }).Resize(size, size)
}

func TestInkOfEachStyleFollowsItsShare(t *testing.T) {
	styles := listTestStyles()
	for _, size := range []int{32, 128, largestSize} {
		for index, first := range styles {
			for _, second := range styles[index+1:] {
				t.Run(fmt.Sprintf("%d/%s/%s", size, first.name, second.name), func(t *testing.T) {
					t.Parallel()
					random := rand.New(rand.NewPCG(1, 2))
					layers := []Layer{{Ink: first.drawSketch(size, random)}, {Ink: second.drawSketch(size, random)}}
					area := selectArea(second.markArea, size)
					start, _ := layers[0].Ink.ComputeWeightedMoments(area)
					end, _ := layers[1].Ink.ComputeWeightedMoments(area)
					for _, share := range []float32{0.05, 0.2, 0.35, 0.5, 0.65, 0.8, 0.95} {
						layers[0].Weight, layers[1].Weight = 1-share, share
						actual, _ := TransportInk(layers, TransportOptions{max(1, size/64), 0.5, size >= 128}).ComputeWeightedMoments(area)
						tolerance := 3.5/float64(size) + 0.08*math.Abs(float64(end-start)) // Ink moves a few pixels across the border of area.
						require.InDelta(t, start+share*(end-start), actual, tolerance, "share %g", share)
					}
				})
			}
		}
	}
}

func TestBlendOfFlatTonesHasNoBlotchOrHalo(t *testing.T) {
	styles := slices.DeleteFunc(listTestStyles(), func(style testStyle) bool { return !style.isFlat })
	for _, size := range []int{128, largestSize} {
		for index, first := range styles {
			for _, second := range styles[index+1:] {
				random := rand.New(rand.NewPCG(3, 4))
				layers := []Layer{{Ink: first.drawSketch(size, random)}, {Ink: second.drawSketch(size, random)}}
				for _, share := range []float32{0.1, 0.25, 0.5, 0.75, 0.9} {
					layers[0].Weight, layers[1].Weight = 1-share, share
					blended := TransportInk(layers, TransportOptions{size / 64, 0.5, true})
					errors := blended.CombineValues(CrossFade(layers), func(actual, expected float32) float32 {
						return max(actual-expected, expected-actual)
					})
					require.Less(t, slices.Max(errors.Values), float32(0.05), "%s and %g of %s at size %d", first.name, share, second.name, size)
				}
			}
		}
	}
}
