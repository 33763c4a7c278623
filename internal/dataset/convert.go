package dataset

import (
	"errors"
	"fmt"
	"slices"
)

const (
	white = 255.0
	// minCoverage separates cells that hold part of the image from rounding error.
	minCoverage = 1e-9
	// minPaperLuminance is the darkest paper that is corrected to white.
	minPaperLuminance = 128
	// paperTolerance is the luminance range below the brightest cells that still counts as paper grain.
	paperTolerance = 12
	// maxInvertedBorderLuminance is the median border luminance below which a sketch has light lines on dark paper.
	maxInvertedBorderLuminance = 64
	// maxBackdropLuminance is the mean luminance above which a cut-out garment would vanish on white.
	maxBackdropLuminance = 224
)

// flattenAlpha returns the mean luminance of the image's part of the cell, with backdrop behind transparent pixels.
func (c cell) flattenAlpha(backdrop float64) float64 {
	if c.coverage < minCoverage {
		return backdrop
	}
	return (c.luminance + (c.coverage-c.opacity)*backdrop) / c.coverage
}

// convertToPhoto fills transparency with white (black behind a white garment) and pads with the border's median.
func convertToPhoto(reduced *reducedImage) ([]uint8, error) {
	var totalLuminance, totalOpacity float64
	for _, value := range reduced.cells {
		totalLuminance, totalOpacity = totalLuminance+value.luminance, totalOpacity+value.opacity
	}
	if totalOpacity < minCoverage {
		return nil, errors.New("photo is fully transparent; export it again")
	}
	backdrop := white
	if totalLuminance/totalOpacity > maxBackdropLuminance {
		backdrop = 0
	}
	padding := reduced.measureBorder(backdrop)
	photo := make([]uint8, len(reduced.cells))
	for index, value := range reduced.cells {
		photo[index] = roundToByte(value.coverage*value.flattenAlpha(backdrop) + (1-value.coverage)*padding)
	}
	return photo, nil
}

// convertToSketch returns ink as the fraction of the paper's luminance that is absorbed. Transparency and padding are paper.
func convertToSketch(reduced *reducedImage) ([]uint8, error) {
	paper, border := reduced.measurePaper(), reduced.measureBorder(white)
	if paper < minPaperLuminance || border < maxInvertedBorderLuminance {
		return nil, fmt.Errorf("sketch is not dark lines on light paper (paper luminance %.0f and border luminance %.0f of 255); "+
			"invert, brighten or crop it", paper, border)
	}
	sketch := make([]uint8, len(reduced.cells))
	for index, value := range reduced.cells {
		sketch[index] = roundToByte(value.coverage * white * (1 - value.flattenAlpha(white)/paper))
	}
	if slices.Max(sketch) == 0 {
		return nil, errors.New("sketch is blank; scan or export it again")
	}
	return sketch, nil
}

// measurePaper returns the paper's luminance: white if 5% of the cells are white, so that a clean file is unchanged
// however much of it is toned, and otherwise the median of the cells near the 95th percentile.
func (r *reducedImage) measurePaper() float64 {
	luminances := make([]float64, 0, len(r.cells))
	whiteCount := 0
	for _, value := range r.cells {
		if value.coverage >= minCoverage {
			luminances = append(luminances, value.flattenAlpha(white))
			if value.flattenAlpha(white) > white-0.5 {
				whiteCount++
			}
		}
	}
	if whiteCount*20 >= len(luminances) {
		return white
	}
	slices.Sort(luminances)
	first, _ := slices.BinarySearch(luminances, luminances[len(luminances)*19/20]-paperTolerance)
	return luminances[(first+len(luminances))/2]
}

// measureBorder returns the median luminance of the image's outermost cells.
func (r *reducedImage) measureBorder(backdrop float64) float64 {
	isAbsent := func(x, y int) bool {
		return x < 0 || y < 0 || x >= r.size || y >= r.size || r.cells[y*r.size+x].coverage < minCoverage
	}
	luminances := make([]float64, 0, 4*r.size)
	for y := range r.size {
		for x := range r.size {
			if !isAbsent(x, y) && (isAbsent(x-1, y) || isAbsent(x+1, y) || isAbsent(x, y-1) || isAbsent(x, y+1)) {
				luminances = append(luminances, r.cells[y*r.size+x].flattenAlpha(backdrop))
			}
		}
	}
	slices.Sort(luminances)
	return luminances[len(luminances)/2]
}

// roundToByte rounds halves up even with floating-point error, so that all encodings of one picture give equal pixels.
func roundToByte(value float64) uint8 { return uint8(min(max(value, 0), 255) + 0.5 + 1e-6) }
