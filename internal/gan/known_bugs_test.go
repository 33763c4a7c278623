package gan

import (
	"errors"
	"math"
	"testing"

	"github.com/sketchmix/sketchmix/internal/gan/plane"
	"github.com/sketchmix/sketchmix/internal/knownbug"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// foldDrawer draws an outline around a tone of 15% ink, with soft vertical folds whose amplitude is its value.
type foldDrawer float64

func (foldDrawer) ListParameters() nn.Parameters { return nil }

func (amplitude foldDrawer) Draw(prepared []uint8, _ uint64) []uint8 {
	const size, periodPixels = 128, 16
	mask := plane.DecodeBytes(prepared, size)[0].SelectAbove(0.5)
	interior := mask.Erode(2)
	return plane.EncodeBytes(plane.Generate(size, size, func(x, y int) float32 {
		if interior.GetPixel(x, y) == 0 {
			return mask.GetPixel(x, y)
		}
		return float32(0.15 + float64(amplitude)*math.Sin(2*math.Pi*float64(x)/periodPixels))
	}))
}

func TestVerdictReportsAnEvenFillInPlaceOfFaintStrokes(t *testing.T) {
	striped, w := createStripedTrainer(t)
	reals := striped.base.samples
	for index := range reals.getCount() {
		copy(reals.getSketch(index), foldDrawer(0.15).Draw(reals.getPhoto(index), 0))
	}
	var violation error
	if w.measureTeacherFit(foldDrawer(0), reals, 4).describeTeacherProblem() == "" {
		violation = errors.New("an even gray fill has a good verdict for a style of soft folds")
	}
	knownbug.ExpectFailure(t, "K4", violation)
}
