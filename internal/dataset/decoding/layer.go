package decoding

import (
	"context"
	"image"
	"image/color"
	"io"
	"math"
)

// ReadDisplayedSize returns the dimensions of an image file after its orientation is applied, from its header.
func ReadDisplayedSize(content []byte) (image.Point, error) {
	return ReadPartSize(OpenBytes(content), wholeImage)
}

// ReadPartSize is ReadDisplayedSize for a part of the image.
func ReadPartSize(file *io.SectionReader, part Part) (image.Point, error) {
	fileFormat, config, err := decodeHeader(file)
	if err != nil {
		return image.Point{}, err
	}
	return part.findStoredArea(fileFormat.readDisplayedSize(file, config), UprightOrientation).Size(), nil
}

// DecodeLayer decodes one image file to a longer side of size pixels. Unlike DecodePhoto, it keeps transparency and adds no padding.
func DecodeLayer(ctx context.Context, content []byte, size int) (*image.NRGBA, error) {
	if err := ValidateSize(size); err != nil {
		return nil, err
	}
	reduced, err := DecodeImage(ctx, OpenBytes(content), Reduction{Size: size, IsColor: true})
	if err != nil {
		return nil, err
	}
	convertLength := func(length int) int {
		return max(1, int(math.Round(float64(length*size)/float64(max(reduced.Width, reduced.Height)))))
	}
	width, height := convertLength(reduced.Width), convertLength(reduced.Height)
	layer := image.NewNRGBA(image.Rect(0, 0, width, height))
	// If the padding is an odd number of cells, each pixel lies between two of them.
	for y := range height {
		for x := range width {
			var sum cell
			for _, row := range [2]int{y + (size-height)/2, y + (size-height+1)/2} {
				for _, column := range [2]int{x + (size-width)/2, x + (size-width+1)/2} {
					source := &reduced.Cells[row*size+column]
					for plane, value := range source.Planes {
						sum.Planes[plane] += value
					}
					sum.Coverage += source.Coverage
				}
			}
			scale := White / (sum.Planes[OpacityPlane] + minCoverage)
			green := computeGreen(sum.Planes[LuminancePlane], sum.Planes[redPlane], sum.Planes[bluePlane])
			layer.SetNRGBA(x, y, color.NRGBA{
				RoundToByte(scale * sum.Planes[redPlane]), RoundToByte(scale * green), RoundToByte(scale * sum.Planes[bluePlane]),
				RoundToByte(sum.Planes[OpacityPlane] / (sum.Coverage + minCoverage)),
			})
		}
	}
	return layer, nil
}
