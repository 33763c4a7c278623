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
	return (c.Planes[plane] + (c.Coverage-c.Planes[OpacityPlane]*(1/White))*backdrop) / c.Coverage
}

// ConvertToPhoto fills transparency with white (black behind a white garment) and pads with the border's median. The
// photo is in color if reduced has the color planes.
func ConvertToPhoto(reduced *ReducedImage) ([]uint8, error) {
	var totalLuminance, totalOpacity float64
	for index := range reduced.Cells {
		totalLuminance += reduced.Cells[index].Planes[LuminancePlane]
		totalOpacity += reduced.Cells[index].Planes[OpacityPlane]
	}
	if totalOpacity /= White; totalOpacity < minCoverage {
		return nil, errors.New("photo is fully transparent; export it again")
	}
	backdrop := White
	if totalLuminance/totalOpacity > maxBackdropLuminance {
		backdrop = 0
	}
	var padding [colorPlaneCount]float64
	for plane := LuminancePlane; plane < reduced.PlaneCount; plane++ {
		padding[plane] = ComputeMedian(reduced.ListBorder(reduced.FindBounds(), plane, backdrop))
	}
	photo := make([]uint8, 0, len(reduced.Cells)*(reduced.PlaneCount-LuminancePlane))
	for index := range reduced.Cells {
		value := &reduced.Cells[index]
		behind, paddedShare := (value.Coverage-value.Planes[OpacityPlane]*(1/White))*backdrop, 1-value.Coverage
		luminance := value.Planes[LuminancePlane] + behind + paddedShare*padding[LuminancePlane]
		if reduced.PlaneCount == grayPlaneCount {
			photo = append(photo, RoundToByte(luminance))
			continue
		}
		red, blue := value.Planes[redPlane]+behind+paddedShare*padding[redPlane], value.Planes[bluePlane]+behind+paddedShare*padding[bluePlane]
		photo = append(photo, RoundToByte(red), RoundToByte(computeGreen(luminance, red, blue)), RoundToByte(blue))
	}
	return photo, nil
}

func computeGreen(luminance, red, blue float64) float64 {
	return (luminance*(1<<16) - red*dataset.RedWeight - blue*dataset.BlueWeight) * (1.0 / dataset.GreenWeight)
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
