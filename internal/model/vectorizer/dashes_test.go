package vectorizer

import (
	"image"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDashesWithFaintInkInTheirGapsStayDashes(t *testing.T) {
	t.Parallel()
	const period, row = 12, 120
	tile := [period][period]uint8{ // A partner's generator drew this.
		{0, 0, 0, 18, 83, 113, 96, 112, 96, 113, 84, 21},
		{18, 23, 44, 131, 180, 191, 179, 192, 178, 193, 125, 52},
		{0, 0, 0, 76, 75, 92, 74, 92, 75, 77, 0, 0},
	}
	drawing := Vectorize(buildTonedSkirt(0, func(x, y int) uint8 { return tile[(y+1)%period][x%period] }), testSize, 0)
	rendered := drawing.Rasterize(image.Pt(testSize, testSize))
	for x := 9 * period; x < 13*period; x += period {
		require.Greater(t, rendered.AlphaAt(x+6, row).A, uint8(150), "the dash after column %d", x)
		require.Less(t, rendered.AlphaAt(x, row).A, uint8(50), "the gap at column %d", x)
	}
}
