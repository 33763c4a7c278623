package dataset

import (
	"errors"
	"fmt"
	"image"
	"math"
	"slices"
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
	// minScanSidePixels is the size below which an image is not a scan, so that a flat rectangle in it is a drawing.
	minScanSidePixels = 96
	// minSheetFraction is the smallest part of a scan that a sheet covers: A5 on an A4 scanner, less the ink.
	minSheetFraction = 0.35
	// minSheetBorderFraction is the part of a sheet's outermost cells that is bare paper. A garment has concave corners.
	minSheetBorderFraction = 0.8
	// minInvertedQuotient is how much more of an image must be lighter than darker than its border to count as inverted.
	minInvertedQuotient = 4
	// minInvertedPaperFraction is the part of an inverted sketch that is bare paper. Unevenly lit paper has no tone so common.
	minInvertedPaperFraction = 0.6
)

var errNotOnLightPaper = errors.New("sketch is not dark lines on light paper")

func computeToneFraction(luminances []float64, tone float64) float64 {
	count := 0
	for _, luminance := range luminances {
		if math.Abs(luminance-tone) <= toneTolerance {
			count++
		}
	}
	return float64(count) / float64(max(1, len(luminances)))
}

// findDominantTone returns the median of the most populous luminance interval of twice toneTolerance. It sorts luminances.
func findDominantTone(luminances []float64) (tone float64) {
	slices.Sort(luminances)
	maxCount, first := 0, 0
	for last, luminance := range luminances {
		for luminance-luminances[first] > 2*toneTolerance {
			first++
		}
		if last-first+1 > maxCount {
			maxCount, tone = last-first+1, luminances[(first+last)/2]
		}
	}
	return tone
}

// findSheet returns the cells that show the sheet of paper, without strips of scanner lid or margins around it. It returns
// the whole image unless the dominant tone forms a rectangle with no outline.
func (r *reducedImage) findSheet() image.Rectangle {
	bounds := r.findBounds()
	if max(r.width, r.height) < minScanSidePixels {
		return bounds
	}
	luminances := r.listValues(bounds, luminancePlane, white)
	tone := findDominantTone(luminances)
	if computeToneFraction(luminances, tone) < minSheetFraction {
		return bounds
	}
	sheet := bounds
	for _, edge := range []struct {
		coordinate *int
		step       int
	}{{&sheet.Min.X, 1}, {&sheet.Max.X, -1}, {&sheet.Min.Y, 1}, {&sheet.Max.Y, -1}} {
		var medians []float64
		for !sheet.Empty() {
			outer := sheet
			*edge.coordinate += edge.step
			line := r.listValues(subtractRectangle(outer, sheet), luminancePlane, white)
			if computeToneFraction(line, tone) >= minSheetFraction {
				if len(medians) == 0 {
					sheet = outer
				}
				break // After a strip this line is dropped too, because it may hold part of the strip.
			}
			medians = append(medians, computeMedian(line))
		}
		if len(medians) > 0 && slices.Min(medians) < min(medians[0], tone)-minStrokeContrast {
			return bounds // The tone has an outline, which is darker than the shadow of a sheet's edge.
		}
	}
	if sheet.Empty() || computeToneFraction(r.listBorder(sheet, luminancePlane, white), tone) < minSheetBorderFraction {
		return bounds
	}
	return sheet
}

// subtractRectangle returns the part of outer that inner lacks. The two differ in one edge.
func subtractRectangle(outer, inner image.Rectangle) image.Rectangle {
	switch {
	case inner.Min.X != outer.Min.X:
		outer.Max.X = inner.Min.X
	case inner.Max.X != outer.Max.X:
		outer.Min.X = inner.Max.X
	case inner.Min.Y != outer.Min.Y:
		outer.Max.Y = inner.Min.Y
	default:
		outer.Min.Y = inner.Max.Y
	}
	return outer
}

// measurePaper returns the paper's luminance: white if 5% of the sheet is white, so that a clean file is unchanged
// however much of it is toned, and otherwise the median of the cells near the 95th percentile. It returns an error unless
// the sheet holds dark lines on light paper.
func (r *reducedImage) measurePaper(sheet image.Rectangle) (float64, error) {
	luminances := r.listValues(sheet, luminancePlane, white)
	slices.Sort(luminances)
	paper := white
	if brightest := luminances[len(luminances)*19/20]; brightest <= white-0.5 {
		first, _ := slices.BinarySearch(luminances, brightest-paperTolerance)
		paper = luminances[(first+len(luminances))/2]
	}
	border := computeMedian(r.listBorder(sheet, luminancePlane, white))
	var lighterSum, darkerSum float64
	for _, luminance := range luminances {
		lighterSum += max(0, luminance-border-paperTolerance)
		darkerSum += max(0, border-luminance-toneTolerance)
	}
	hasLightLines := lighterSum > minInvertedQuotient*darkerSum &&
		computeToneFraction(luminances, border) >= minInvertedPaperFraction
	if paper < minPaperLuminance || border < maxInvertedBorderLuminance || hasLightLines {
		return 0, fmt.Errorf("%w (paper luminance %.0f and border luminance %.0f of 255); invert, brighten or crop it",
			errNotOnLightPaper, paper, border)
	}
	return paper, nil
}
