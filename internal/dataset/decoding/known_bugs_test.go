package decoding

import (
	"fmt"
	"image"
	"slices"
	"testing"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

func TestOneAVIFPhotoFitsTheMemoryBudget(t *testing.T) {
	avif := formats[slices.IndexFunc(formats, func(candidate format) bool { return candidate.name == "AVIF" })]
	var violation error
	if peakBytes := avif.estimateMemoryBytes(image.Config{Width: 4032, Height: 3024}); peakBytes > decodeBudgetBytes {
		violation = fmt.Errorf("the measured peak at 12 megapixels is %d bytes, expected at most %d", peakBytes, decodeBudgetBytes)
	}
	knownbug.ExpectFailure(t, "files/08", violation)
}
