// Package correction holds a designer's correction of a photo: a crop, and marks on the garment and on the backdrop. It reads them
// from mask files, turns them into the garment's mask, and stores them by the photo's pixels.
package correction

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"math"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	// MaxMarksSize is the longest side of a correction's marks in pixels.
	MaxMarksSize = 1024
	// maxMarksBytes bounds their PNG file. A few strokes take 2 KiB, and a garment's full mask 5 KiB.
	maxMarksBytes = 64 << 10
	// minCropSize is the shortest side of a crop in pixels.
	minCropSize = 16
)

// The indexes of marksPalette.
const (
	unmarked uint8 = iota
	garmentMark
	backdropMark
)

var marksPalette = color.Palette{color.NRGBA{}, color.NRGBA{G: 200, A: 255}, color.NRGBA{R: 255, A: 255}}

// IsEmpty reports whether correction changes nothing.
func IsEmpty(correction *apiv1.Correction) bool {
	return correction.GetCrop() == nil && len(correction.GetMarks()) == 0
}

// GetCropArea returns the crop of correction, or the empty rectangle.
func GetCropArea(correction *apiv1.Correction) image.Rectangle {
	crop := correction.GetCrop()
	corner := image.Pt(int(crop.GetX()), int(crop.GetY()))
	return image.Rectangle{corner, corner.Add(image.Pt(int(crop.GetWidth()), int(crop.GetHeight())))}
}

// Normalize checks a requested correction of a photo of photoSize pixels, and returns it in the form that is stored.
func Normalize(requested *apiv1.Correction, photoSize image.Point) (*apiv1.Correction, error) {
	normalized, area, whole := &apiv1.Correction{}, GetCropArea(requested), image.Rectangle{Max: photoSize}
	if requested.GetCrop() != nil && area != whole {
		if min(area.Dx(), area.Dy()) < minCropSize || !area.In(whole) {
			return nil, fmt.Errorf("the crop is %d,%d,%d,%d, expected at least %d pixels a side within the photo's %dx%d as it is displayed",
				area.Min.X, area.Min.Y, area.Dx(), area.Dy(), minCropSize, photoSize.X, photoSize.Y)
		}
		normalized.Crop = requested.GetCrop()
	}
	if len(requested.GetMarks()) == 0 {
		return normalized, nil
	}
	marks, err := decodeMarks(requested.GetMarks())
	if err == nil {
		err = checkAspectRatio(marks.Rect.Size(), photoSize)
	}
	if err == nil && bytes.Count(marks.Pix, []byte{unmarked}) < len(marks.Pix) {
		normalized.Marks, err = encodeMarks(marks)
	}
	return normalized, err
}

// checkAspectRatio allows for the rounding of a scaled copy.
func checkAspectRatio(maskSize, photoSize image.Point) error {
	const maxRoundingPixels = 1.5
	isScaledCopy := func(size image.Point) bool {
		scale := float64(max(size.X, size.Y)) / float64(max(photoSize.X, photoSize.Y))
		return math.Abs(float64(size.X)-scale*float64(photoSize.X))+math.Abs(float64(size.Y)-scale*float64(photoSize.Y)) <= maxRoundingPixels
	}
	if isScaledCopy(maskSize) {
		return nil
	}
	advice := "it must cover the whole photo, also with a crop"
	if isScaledCopy(image.Pt(maskSize.Y, maskSize.X)) {
		advice = "rotate it as a viewer rotates the photo"
	}
	return fmt.Errorf("the mask has %dx%d pixels, expected the aspect ratio of the photo's %dx%d; %s",
		maskSize.X, maskSize.Y, photoSize.X, photoSize.Y, advice)
}

func encodeMarks(marks *image.Paletted) ([]byte, error) {
	var encoded bytes.Buffer
	if err := png.Encode(&encoded, marks); err != nil {
		return nil, err
	}
	if encoded.Len() > maxMarksBytes {
		return nil, fmt.Errorf("the marks are too detailed: they compress to %d bytes, expected at most %d", encoded.Len(), maxMarksBytes)
	}
	return encoded.Bytes(), nil
}

// decodeMarks reads Correction.marks.
func decodeMarks(encoded []byte) (*image.Paletted, error) {
	config, err := png.DecodeConfig(bytes.NewReader(encoded))
	if err != nil || max(config.Width, config.Height) > MaxMarksSize {
		return nil, fmt.Errorf("the marks are not a PNG file of at most %d pixels a side", MaxMarksSize)
	}
	decoded, err := png.Decode(bytes.NewReader(encoded))
	if err != nil {
		return nil, errors.New("the PNG file of the marks is corrupt")
	}
	pixels := decoded.(image.RGBA64Image) // Every image type of the standard library implements it.
	return generateMarks(decoded.Bounds().Size(), func(x, y int) uint8 {
		switch pixel := pixels.RGBA64At(x, y); {
		case pixel.A < math.MaxUint16/2:
			return unmarked
		case pixel.G > pixel.R:
			return garmentMark
		}
		return backdropMark
	}), nil
}

func generateMarks(size image.Point, selectMark func(x, y int) uint8) *image.Paletted {
	marks := image.NewPaletted(image.Rectangle{Max: size}, marksPalette)
	for y := range size.Y {
		for x := range size.X {
			marks.Pix[y*size.X+x] = selectMark(x, y)
		}
	}
	return marks
}
