package blend

import (
	"fmt"
	"math"
	"testing"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

func TestKnownBugHalfOfACrossHatchKeepsItsLines(t *testing.T) {
	const period = 8
	drawLines := func(position int) float32 {
		return float32(min(0.85, max(0, 1.4-math.Abs(math.Remainder(float64(position), period))/1.2)))
	}
	hatch := plane.Generate(largestSize, largestSize, func(x, y int) float32 { return max(drawLines(x+y), drawLines(x-y)) })
	outline := plane.Generate(largestSize, largestSize, func(x, _ int) float32 { return plane.ConvertBool(x == 0) })
	blended := TransportInk([]Layer{{hatch, 0.5}, {outline, 0.5}}, TransportOptions{StrokeScale: 4, DetailWeight: 0.5, ExcludesFills: true})
	const center = largestSize / 2
	var violation error
	if crossing, line := blended.GetPixel(center, center), blended.GetPixel(center+period/4, center+period/4); line < 0.8*crossing {
		violation = fmt.Errorf("the lines have %.2f ink and their crossings %.2f, which were equally dark", line, crossing)
	}
	knownbug.ExpectFailure(t, "blended-cross-hatch", violation)
}
