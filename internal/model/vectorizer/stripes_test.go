package vectorizer

import (
	"fmt"
	"image"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// checkStripeContrast returns an error unless dark stripes with lighter gaps of 1 pixel keep over a third of their contrast after tracing.
func checkStripeContrast(period int, gapInk uint8) error {
	const stripeInk = 240
	drawing := Vectorize(buildTonedSkirt(0, func(_, y int) uint8 {
		if y%period == 0 {
			return gapInk
		}
		return stripeInk
	}), testSize, 0)
	rendered, gapRow := drawing.Rasterize(image.Pt(testSize, testSize)), 120/period*period
	gap, stripe := rendered.AlphaAt(testSize/2, gapRow).A, rendered.AlphaAt(testSize/2, gapRow+period/2).A
	if int(stripe)-int(gap) < (stripeInk-int(gapInk))*4/11 {
		return fmt.Errorf("at period %d, the stripe has ink %d, and the gap %d instead of %d", period, stripe, gap, gapInk)
	}
	return nil
}

func TestFineDarkStripesStayStripes(t *testing.T) {
	t.Parallel()
	for _, period := range []int{2, 3, 4, 6, 8} {
		require.NoError(t, checkStripeContrast(period, 130))
	}
}

func TestFaintFineStripesStayStripes(t *testing.T) {
	t.Parallel()
	for _, period := range []int{2, 3, 4, 5} {
		require.NoError(t, checkStripeContrast(period, 190))
	}
}

func TestFaintGapsBetweenTheFinestStripesStayVisible(t *testing.T) {
	t.Parallel()
	for _, gapInk := range []uint8{200, 210} {
		require.NoError(t, checkStripeContrast(2, gapInk))
	}
}

func TestCheckerboardOfAGeneratorIsNotStripes(t *testing.T) {
	t.Parallel()
	pixels := buildTonedSkirt(220, func(x, y int) uint8 { return uint8(200 + 40*((x+y)%2)) })
	ink := plane.DecodeBytes(pixels, testSize)[0]
	require.Zero(t, measureCoreArea(findLostStripes(ink.Blur(1), ink, 0.55), 4))
}

func TestKnownBugStripesBelowATenthOfTheContrastVanish(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "fine-stripes", checkStripeContrast(3, 220))
}
