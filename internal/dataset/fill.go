package dataset

import (
	"image"
	"math"
)

// areaColor is the color of a garment or a backdrop.
type areaColor struct {
	// darkness is from 0 to 255, and red and blue are differences from the luminance.
	darkness, red, blue float64
}

// computeQuantileColor takes a function that lists the values of a color plane.
func computeQuantileColor(fraction float64, listValues func(plane int) []float64) areaColor {
	computeValue := func(plane int) float64 { return computeQuantile(listValues(plane), fraction) }
	luminance := computeValue(luminancePlane)
	return areaColor{white - luminance, computeValue(redPlane) - luminance, computeValue(bluePlane) - luminance}
}

// measureFill returns the median color of the central ninth of color planes of the given width.
func measureFill(planes [colorPlaneCount][]float64, width int) areaColor {
	height := len(planes[luminancePlane]) / width
	center := image.Rect(width/3, height/3, width-width/3, height-height/3)
	return computeQuantileColor(0.5, func(plane int) (values []float64) {
		for y := center.Min.Y; y < center.Max.Y; y++ {
			values = append(values, planes[plane][y*width:][center.Min.X:center.Max.X]...)
		}
		return values
	})
}

// measureTonedShare returns the share of luminances that are darker than the paper.
func measureTonedShare(luminances []float64) (share float64) {
	paper := computeQuantile(luminances, paperQuantile)
	for _, luminance := range luminances {
		if luminance < paper-paperTolerance/2 {
			share += 1 / float64(len(luminances))
		}
	}
	return share
}

// colorVariation holds the median differences between two images of one side.
type colorVariation struct{ darkness, chroma float64 }

// measureVariation returns the zero value for a sample of one pair.
func measureVariation(sample [][sideCount]appearance, side int, getColor func(appearance) areaColor) colorVariation {
	var darknesses, chromas []float64
	for index, pair := range sample {
		for _, earlier := range sample[:index] {
			first, second := getColor(pair[side]), getColor(earlier[side])
			darknesses = append(darknesses, math.Abs(first.darkness-second.darkness))
			chromas = append(chromas, math.Hypot(first.red-second.red, first.blue-second.blue))
		}
	}
	if len(darknesses) == 0 {
		return colorVariation{}
	}
	return colorVariation{computeMedian(darknesses), computeMedian(chromas)}
}

// exceedsVariation reports whether v is more than light and hatching cause, and clearly more than other.
func (v colorVariation) exceedsVariation(other colorVariation) bool {
	const minDarkness, minChroma, minQuotient = 28, 16, 2
	return v.darkness >= max(minDarkness, minQuotient*other.darkness) || v.chroma >= max(minChroma, minQuotient*other.chroma)
}
