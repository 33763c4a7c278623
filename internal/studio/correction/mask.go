package correction

import (
	"cmp"
	"errors"
	"image"
	"math"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/segmentation"
)

// PhotoSize is the size of the photo that FindMask takes.
const PhotoSize = segmentation.Size

// FindMask returns the share of each of size×size pixels that the garment covers, for a correction with marks. Like the photo of
// a model, the square has the crop in its center. decodePhoto returns that square in RGB at PhotoSize.
func FindMask(correction *apiv1.Correction, photoSize image.Point, size int, decodePhoto func() ([]uint8, error)) (plane.Plane, error) {
	marks, err := decodeMarks(correction.GetMarks())
	if err != nil {
		return plane.Plane{}, err
	}
	area := cmp.Or(GetCropArea(correction), image.Rectangle{Max: photoSize})
	shares := measureMarks(marks, photoSize, area, size)
	mask := shares[garmentMark]
	if shares[unmarked].ComputeMean() > 0 {
		photo, err := decodePhoto()
		if err != nil {
			return plane.Plane{}, err
		}
		if mask, err = segmentPhoto(plane.DecodeBytes(photo, PhotoSize), measureMarks(marks, photoSize, area, PhotoSize), area.Size(), size); err != nil {
			return plane.Plane{}, err
		}
	}
	if mask.SelectAbove(0.5).ComputeMean() == 0 {
		return plane.Plane{}, errors.New("the marks leave no garment in the picture; mark the garment, inside the crop if there is one")
	}
	return mask, nil
}

// measureMarks returns, for each index of marksPalette, its share of each pixel of the square that has area in its center.
func measureMarks(marks *image.Paletted, photoSize image.Point, area image.Rectangle, size int) (shares [3]plane.Plane) {
	// A pixel's samples are at most one pixel of marks apart, so they miss no stroke.
	sampleCount := (MaxMarksSize + size - 1) / size
	listPositions := func(start, length, photoLength, marksLength int) []int {
		positions, step := make([]int, size*sampleCount), float64(max(area.Dx(), area.Dy()))/float64(size*sampleCount)
		for index := range positions {
			positions[index] = -1
			if offset := float64(length)/2 + (float64(index)+0.5-float64(len(positions))/2)*step; offset >= 0 && offset < float64(length) {
				positions[index] = int((float64(start) + offset) * float64(marksLength) / float64(photoLength))
			}
		}
		return positions
	}
	for mark := range shares {
		shares[mark] = plane.New(size, size)
	}
	columns, weight := listPositions(area.Min.X, area.Dx(), photoSize.X, marks.Rect.Dx()), 1/float32(sampleCount*sampleCount)
	for row, y := range listPositions(area.Min.Y, area.Dy(), photoSize.Y, marks.Rect.Dy()) {
		for column, x := range columns {
			if x >= 0 && y >= 0 {
				shares[marks.Pix[y*marks.Stride+x]].Values[row/sampleCount*size+column/sampleCount] += weight
			}
		}
	}
	return shares
}

// GetPictureArea returns the pixels that a picture of pictureSize covers in a square of size pixels.
func GetPictureArea(pictureSize image.Point, size int) image.Rectangle {
	computeMargin := func(length int) int {
		return min((size-1)/2, int(math.Round(float64(size)*(1-float64(length)/float64(max(pictureSize.X, pictureSize.Y)))/2)))
	}
	left, top := computeMargin(pictureSize.X), computeMargin(pictureSize.Y)
	return image.Rect(left, top, size-left, size-top)
}

func segmentPhoto(photo []plane.Plane, shares [3]plane.Plane, pictureSize image.Point, size int) (plane.Plane, error) {
	// smoothingSigma removes the cut's steps of one pixel.
	const smoothingSigma = 1
	public, err := finder.LoadPublic()
	if err != nil {
		return plane.Plane{}, err
	}
	area := GetPictureArea(pictureSize, PhotoSize)
	cropPlane := func(source plane.Plane) plane.Plane {
		return plane.Generate(area.Dx(), area.Dy(), func(x, y int) float32 { return source.GetPixel(area.Min.X+x, area.Min.Y+y) })
	}
	excess := cropPlane(shares[garmentMark].CombineValues(shares[backdropMark], func(garment, backdrop float32) float32 { return garment - backdrop }))
	marks := segmentation.Marks{
		Garment: excess.SelectAbove(0), Backdrop: excess.MapValues(func(value float32) float32 { return plane.ConvertBool(value < 0) }),
	}
	mask := segmentation.Segment(plane.MapChannels(photo, cropPlane), cropPlane(public.WithPictureSearch().FindLogits(photo)), marks)
	logits := plane.Generate(PhotoSize, PhotoSize, func(x, y int) float32 {
		return plane.ConvertBool(image.Pt(x, y).In(area))*mask.GetPixel(x-area.Min.X, y-area.Min.Y) - 0.5
	}).Blur(smoothingSigma).Resize(size, size)
	return finder.ComputeCoverage(logits, logits.SelectAbove(0)), nil
}

// ReplaceBackdrop returns a square gray or RGB photo with a plain backdrop outside mask, for the models that take no mask. The
// backdrop keeps its mean color, unless that is too near the garment's.
func ReplaceBackdrop(photo []uint8, mask plane.Plane) []uint8 {
	const minContrast, fallbackContrast = 0.25, 0.45
	channels, outside := plane.DecodeBytes(photo, mask.Width), mask.Invert()
	luminance := plane.ComputeLuminance(channels)
	garmentMean, _ := luminance.ComputeWeightedMoments(mask)
	backdropMean, _ := luminance.ComputeWeightedMoments(outside)
	return plane.EncodeBytes(plane.MapChannels(channels, func(channel plane.Plane) plane.Plane {
		backdrop, _ := channel.ComputeWeightedMoments(outside)
		if max(garmentMean-backdropMean, backdropMean-garmentMean) < minContrast {
			backdrop = garmentMean + float32(math.Copysign(fallbackContrast, float64(0.5-garmentMean)))
		}
		return channel.CombineValues(mask, func(value, share float32) float32 { return share*value + (1-share)*backdrop })
	})...)
}
