package decoding

import (
	"errors"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset"
)

const (
	// White is the largest value of a plane.
	White = 255.0
	// minCoverage separates cells that hold part of the image from rounding error.
	minCoverage = 1e-9
	// maxBackdropLuminance is the mean luminance above which a cut-out garment would vanish on white.
	maxBackdropLuminance = 224
)

// FlattenAlpha returns a plane's mean over the image's part of the cell, with backdrop behind transparent pixels.
func (c *cell) FlattenAlpha(plane int, backdrop float64) float64 {
	if c.Coverage < minCoverage {
		return backdrop
	}
	return (c.Planes[plane] + (c.Coverage-c.Planes[OpacityPlane]/White)*backdrop) / c.Coverage
}

// ConvertToPhoto fills transparency with white (black behind a white garment) and pads with the border's median. The
// photo is in color if reduced has the color planes.
func ConvertToPhoto(reduced *ReducedImage) ([]uint8, error) {
	var totalLuminance, totalOpacity float64
	for _, value := range reduced.Cells {
		totalLuminance += value.Planes[LuminancePlane]
		totalOpacity += value.Planes[OpacityPlane] / White
	}
	if totalOpacity < minCoverage {
		return nil, errors.New("photo is fully transparent; export it again")
	}
	backdrop := White
	if totalLuminance/totalOpacity > maxBackdropLuminance {
		backdrop = 0
	}
	var padding, pixel [colorPlaneCount]float64
	for plane := LuminancePlane; plane < reduced.PlaneCount; plane++ {
		padding[plane] = ComputeMedian(reduced.ListBorder(reduced.FindBounds(), plane, backdrop))
	}
	photo := make([]uint8, 0, len(reduced.Cells)*(reduced.PlaneCount-LuminancePlane))
	for _, value := range reduced.Cells {
		for plane := LuminancePlane; plane < reduced.PlaneCount; plane++ {
			pixel[plane] = value.Coverage*value.FlattenAlpha(plane, backdrop) + (1-value.Coverage)*padding[plane]
		}
		if reduced.PlaneCount == grayPlaneCount {
			photo = append(photo, RoundToByte(pixel[LuminancePlane]))
			continue
		}
		photo = append(photo, RoundToByte(pixel[redPlane]), RoundToByte(computeGreen(pixel)), RoundToByte(pixel[bluePlane]))
	}
	return photo, nil
}

func computeGreen(pixel [colorPlaneCount]float64) float64 {
	return (pixel[LuminancePlane]*(1<<16) - pixel[redPlane]*dataset.RedWeight - pixel[bluePlane]*dataset.BlueWeight) / dataset.GreenWeight
}

// ComputeMedian sorts values, which must not be empty.
func ComputeMedian(values []float64) float64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// RoundToByte rounds halves up even with floating-point error, so that all encodings of one picture give equal pixels.
func RoundToByte(value float64) uint8 {
	if value >= White { // These branches are faster than min and max, which must propagate NaN.
		return White
	} else if value > 0 {
		return uint8(value + 0.5 + 1e-6)
	}
	return 0
}
