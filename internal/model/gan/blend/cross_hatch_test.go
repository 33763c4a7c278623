package blend

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// checkCrossHatchLines blends an outline evenly with a diagonal cross-hatch of hatchWidth pixels. It returns an error if the lines are
// much lighter than their crossings.
func checkCrossHatchLines(period, hatchWidth int) error {
	const center = largestSize / 2
	drawLines := func(position int) float32 {
		return float32(min(0.85, max(0, 1.4-math.Abs(math.Remainder(float64(position), float64(period)))/1.2)))
	}
	hatch := plane.Generate(largestSize, largestSize, func(x, y int) float32 {
		return plane.ConvertBool(2*max(x-center, center-x) < hatchWidth) * max(drawLines(x+y-2*center), drawLines(x-y))
	})
	outline := plane.Generate(largestSize, largestSize, func(x, _ int) float32 { return plane.ConvertBool(x == 0) })
	blended := TransportInk([]Layer{{hatch, 0.5}, {outline, 0.5}}, TransportOptions{StrokeScale: 4, DetailWeight: 0.5, ExcludesFills: true})
	if crossing, line := blended.GetPixel(center, center), blended.GetPixel(center+period/4, center+period/4); line < 0.8*crossing {
		return fmt.Errorf("the lines have %.2f ink and their crossings %.2f, which were equally dark", line, crossing)
	}
	return nil
}

func TestHalfOfACrossHatchKeepsItsLines(t *testing.T) {
	for _, period := range []int{8, 12, 16} {
		require.NoError(t, checkCrossHatchLines(period, largestSize), "period %d", period)
	}
}

func TestOtherStylesHaveNoCrossHatch(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	tangle := plane.Generate(largestSize, largestSize, func(int, int) float32 { return random.Float32() - 0.5 }).Blur(2)
	styles := append(listTestStyles(),
		testStyle{"stipple", testGarment, false, func(int, int) float32 { return plane.ConvertBool(random.IntN(4) == 0) }},
		testStyle{"dense seams", testGarment, false, func(x, y int) float32 {
			return plane.ConvertBool(math.Abs(float64(tangle.GetPixel(x, y))) < 0.012)
		}},
		testStyle{"checks", testGarment, false, func(x, y int) float32 { return plane.ConvertBool((x/8+y/8)%2 == 0) }},
	)
	for _, style := range styles {
		require.Zero(t, slices.Max(measureCrossHatch(style.drawSketch(largestSize, random)).Values), style.name)
	}
}
