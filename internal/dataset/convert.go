package dataset

import (
	"errors"
	"slices"
)

const (
	white = 255.0
	// minCoverage separates cells that hold part of the image from rounding error.
	minCoverage = 1e-9
	// maxBackdropLuminance is the mean luminance above which a cut-out garment would vanish on white.
	maxBackdropLuminance = 224
)

// flattenAlpha returns a plane's mean over the image's part of the cell, with backdrop behind transparent pixels.
func (c *cell) flattenAlpha(plane int, backdrop float64) float64 {
	if c.coverage < minCoverage {
		return backdrop
	}
	return (c.planes[plane] + (c.coverage-c.planes[opacityPlane]/white)*backdrop) / c.coverage
}

// convertToPhoto fills transparency with white (black behind a white garment) and pads with the border's median. The
// photo is in color if reduced has the color planes.
func convertToPhoto(reduced *reducedImage) ([]uint8, error) {
	var totalLuminance, totalOpacity float64
	for _, value := range reduced.cells {
		totalLuminance += value.planes[luminancePlane]
		totalOpacity += value.planes[opacityPlane] / white
	}
	if totalOpacity < minCoverage {
		return nil, errors.New("photo is fully transparent; export it again")
	}
	backdrop := white
	if totalLuminance/totalOpacity > maxBackdropLuminance {
		backdrop = 0
	}
	var padding, pixel [colorPlaneCount]float64
	for plane := luminancePlane; plane < reduced.planeCount; plane++ {
		padding[plane] = computeMedian(reduced.listBorder(reduced.findBounds(), plane, backdrop))
	}
	photo := make([]uint8, 0, len(reduced.cells)*(reduced.planeCount-luminancePlane))
	for _, value := range reduced.cells {
		for plane := luminancePlane; plane < reduced.planeCount; plane++ {
			pixel[plane] = value.coverage*value.flattenAlpha(plane, backdrop) + (1-value.coverage)*padding[plane]
		}
		if reduced.planeCount == grayPlaneCount {
			photo = append(photo, roundToByte(pixel[luminancePlane]))
			continue
		}
		photo = append(photo, roundToByte(pixel[redPlane]), roundToByte(computeGreen(pixel)), roundToByte(pixel[bluePlane]))
	}
	return photo, nil
}

func computeGreen(pixel [colorPlaneCount]float64) float64 {
	return (pixel[luminancePlane]*(1<<16) - pixel[redPlane]*redWeight - pixel[bluePlane]*blueWeight) / greenWeight
}

// computeMedian sorts values, which must not be empty.
func computeMedian(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// roundToByte rounds halves up even with floating-point error, so that all encodings of one picture give equal pixels.
func roundToByte(value float64) uint8 {
	if value >= white { // These branches are faster than min and max, which must propagate NaN.
		return white
	} else if value > 0 {
		return uint8(value + 0.5 + 1e-6)
	}
	return 0
}
