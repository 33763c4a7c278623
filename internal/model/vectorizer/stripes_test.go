package vectorizer

import (
	"fmt"
	"image"
	"testing"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

// checkStripeContrast returns an error unless dark stripes with light gaps of 1 pixel still alternate after tracing.
func checkStripeContrast(period int) error {
	const stripeInk, gapInk, minContrast = 240, 130, 40
	drawing := Vectorize(buildTonedSkirt(0, func(_, y int) uint8 {
		if y%period == 0 {
			return gapInk
		}
		return stripeInk
	}), testSize, 0)
	rendered, gapRow := drawing.Rasterize(image.Pt(testSize, testSize)), 40*period
	gap, stripe := rendered.Pix[gapRow*testSize+testSize/2], rendered.Pix[(gapRow+1)*testSize+testSize/2]
	if int(stripe)-int(gap) < minContrast {
		return fmt.Errorf("the stripe has ink %d, and the gap %d", stripe, gap)
	}
	return nil
}

func TestFineDarkStripesStayStripes(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "fine-stripes", checkStripeContrast(3))
}
