package decoding

import (
	"fmt"
	"image"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/lab/knownbug"
)

func TestOneAVIFPhotoFitsTheMemoryBudget(t *testing.T) {
	avif := formats[slices.IndexFunc(formats, func(candidate format) bool { return candidate.name == "AVIF" })]
	require.LessOrEqual(t, avif.estimateMemoryBytes(image.Config{Width: 4032, Height: 3024}), int64(decodeBudgetBytes))
	var violation error
	if peakBytes := avif.estimateMemoryBytes(image.Config{Width: 5712, Height: 4284}); peakBytes > decodeBudgetBytes {
		violation = fmt.Errorf("the measured peak at 24 megapixels is %d bytes, expected at most %d", peakBytes, decodeBudgetBytes)
	}
	knownbug.ExpectFailure(t, "files/08", violation)
}

func TestOneProgressiveJPEGPhotoFitsTheMemoryBudget(t *testing.T) {
	require.LessOrEqual(t, estimateProgressiveJPEGBytes(encodeProgressiveHeader(10_000, 8000, 0x22)), int64(decodeBudgetBytes))
	var violation error
	if peakBytes := estimateProgressiveJPEGBytes(encodeProgressiveHeader(10_000, 8000, 0x11)); peakBytes > decodeBudgetBytes {
		violation = fmt.Errorf("80 megapixels without subsampling take %d bytes, expected at most %d", peakBytes, decodeBudgetBytes)
	}
	knownbug.ExpectFailure(t, "progressive-jpeg", violation)
}
