package cleanup

import (
	"errors"
	"fmt"
	"image"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

const (
	// minPaperLuminance is the darkest paper that is corrected to white.
	minPaperLuminance = 128
	// paperTolerance is the luminance range below the brightest cells that still counts as paper grain.
	paperTolerance = 12
	// toneTolerance is the largest luminance difference within one flat tone, after averaging has removed the grain.
	toneTolerance = 5
	// maxInvertedBorderLuminance is the median border luminance below which a sketch has light lines on dark paper.
	maxInvertedBorderLuminance = 64
	// minInvertedQuotient is how much more of an image must be lighter than darker than its border to count as inverted.
	minInvertedQuotient = 4
	// minInvertedPaperFraction is the part of an inverted sketch that is bare paper. Unevenly lit paper has no tone so common.
	minInvertedPaperFraction = 0.6
)

// ErrNotOnLightPaper is the cause of the refusal of a photo or an inverted drawing in place of a sketch.
var ErrNotOnLightPaper = errors.New("sketch is not dark lines on light paper")

func computeToneFraction(luminances []float64, tone float64) float64 {
	count := 0
	for _, luminance := range luminances {
		if math.Abs(luminance-tone) <= toneTolerance {
			count++
		}
	}
	return float64(count) / float64(max(1, len(luminances)))
}

// countAtMost replaces a sort where only a quantile's side of limit matters.
func countAtMost(values []float64, limit float64) (count int) {
	for _, value := range values {
		if value <= limit {
			count++
		}
	}
	return count
}

// measurePaper returns the paper's luminance: white if 5% of the sheet is white, so that a clean file is unchanged
// however much of it is toned, and otherwise the median of the cells near the 95th percentile. It returns an error unless
// the sheet holds dark lines on light paper.
func measurePaper(reduced *decoding.ReducedImage, sheet image.Rectangle) (float64, error) {
	luminances := reduced.AppendValues(planePool.GetSlice(len(reduced.Cells))[:0], sheet, decoding.LuminancePlane, decoding.White)
	defer planePool.PutSlice(luminances)
	paper, brightestIndex := decoding.White, len(luminances)*19/20
	if countAtMost(luminances, decoding.White-0.5) > brightestIndex {
		slices.Sort(luminances)
		first, _ := slices.BinarySearch(luminances, luminances[brightestIndex]-paperTolerance)
		paper = luminances[(first+len(luminances))/2]
	}
	border := decoding.ComputeMedian(reduced.ListBorder(sheet, decoding.LuminancePlane, decoding.White))
	var lighterSum, darkerSum float64
	for _, luminance := range luminances {
		if lightness := luminance - border; lightness > paperTolerance {
			lighterSum += lightness - paperTolerance
		} else if lightness < -toneTolerance {
			darkerSum -= lightness + toneTolerance
		}
	}
	hasLightLines := lighterSum > minInvertedQuotient*darkerSum &&
		computeToneFraction(luminances, border) >= minInvertedPaperFraction
	if paper < minPaperLuminance || border < maxInvertedBorderLuminance || hasLightLines {
		return 0, fmt.Errorf("%w (paper luminance %.0f and border luminance %.0f of 255); invert, brighten or crop it",
			ErrNotOnLightPaper, paper, border)
	}
	return paper, nil
}
