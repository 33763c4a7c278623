package dataset

import (
	"context"
	"image"
	"image/color"
	"math"
)

// ReadDisplayedSize returns the dimensions of an image file after its orientation is applied, from its header.
func ReadDisplayedSize(content []byte) (image.Point, error) {
	file := openBytes(content)
	fileFormat, config, err := decodeHeader(file)
	if err != nil {
		return image.Point{}, err
	}
	return fileFormat.readDisplayedSize(file, config), nil
}

// DecodeLayer decodes one image file to a longer side of size pixels. Unlike DecodePhoto, it keeps transparency and adds no padding.
func DecodeLayer(ctx context.Context, content []byte, size int) (*image.NRGBA, error) {
	if err := validateSize(size); err != nil {
		return nil, err
	}
	reduced, err := decodeImage(ctx, openBytes(content), reduction{size: size, isColor: true})
	if err != nil {
		return nil, err
	}
	convertLength := func(length int) int {
		return max(1, int(math.Round(float64(length*size)/float64(max(reduced.width, reduced.height)))))
	}
	width, height := convertLength(reduced.width), convertLength(reduced.height)
	layer := image.NewNRGBA(image.Rect(0, 0, width, height))
	// If the padding is an odd number of cells, each pixel lies between two of them.
	for y := range height {
		for x := range width {
			var sum cell
			for _, row := range [2]int{y + (size-height)/2, y + (size-height+1)/2} {
				for _, column := range [2]int{x + (size-width)/2, x + (size-width+1)/2} {
					source := &reduced.cells[row*size+column]
					for plane, value := range source.planes {
						sum.planes[plane] += value
					}
					sum.coverage += source.coverage
				}
			}
			scale := white / (sum.planes[opacityPlane] + minCoverage)
			layer.SetNRGBA(x, y, color.NRGBA{
				roundToByte(scale * sum.planes[redPlane]), roundToByte(scale * computeGreen(sum.planes)), roundToByte(scale * sum.planes[bluePlane]),
				roundToByte(sum.planes[opacityPlane] / (sum.coverage + minCoverage)),
			})
		}
	}
	return layer, nil
}
