package dataset

import (
	"context"
	"io"
	"math"
	"slices"
)

const (
	appearanceGridSize = 64
	// strokeRadiusDivisor makes a stroke of up to a sixteenth of the image's side count as a line.
	strokeRadiusDivisor = 32
	// saturationWeight makes color count for more than darkness, which a dense sketch has too.
	saturationWeight = 3
	// paperQuantile selects the luminance that is scaled to white.
	paperQuantile = 0.95
)

// appearance holds what tells a photo from a sketch. Tones are from 0 to 255.
type appearance struct {
	// darkness and saturation are means after the lines are removed and the paper or backdrop is scaled to white.
	darkness, saturation float64
	// strokeContrast is that of the darkest lines with their surroundings.
	strokeContrast float64
	// crossingCount and enclosedShare are the results of measureLineStructure.
	crossingCount, enclosedShare float64
	// fill is the garment's color between its lines, scaled as darkness is.
	// backdrop is the unscaled color of the image's lighter part, which in a sketch is the paper, also if a desk surrounds it.
	fill, backdrop areaColor
	// tonedShare is the result of measureTonedShare after the lines and uneven light are removed.
	tonedShare float64
}

func (a appearance) getCrossingCount() float64  { return a.crossingCount }
func (a appearance) getEnclosedShare() float64  { return a.enclosedShare }
func (a appearance) getAreaScore() float64      { return a.darkness + saturationWeight*a.saturation }
func (a appearance) getSaturation() float64     { return a.saturation }
func (a appearance) getStrokeContrast() float64 { return a.strokeContrast }
func (a appearance) getTonedShare() float64     { return a.tonedShare }
func (a appearance) getFill() areaColor         { return a.fill }
func (a appearance) getBackdrop() areaColor     { return a.backdrop }

func computeQuantile(values []float64, fraction float64) float64 {
	return slices.Sorted(slices.Values(values))[int(fraction*float64(len(values)))]
}

// removeLines returns the morphological closing of an image of the given width, which removes dark lines of up to 2×radius.
func removeLines(values []float64, width, radius int) []float64 {
	for _, selectValue := range []func(a, b float64) float64{math.Max, math.Min} {
		for _, axis := range [][2]int{{1, width}, {width, len(values) / width}} {
			stride, length, filtered := axis[0], axis[1], slices.Clone(values)
			for index := range values {
				position := index / stride % length
				for offset := max(-radius, -position); offset <= min(radius, length-1-position); offset++ {
					filtered[index] = selectValue(filtered[index], values[index+offset*stride])
				}
			}
			values = filtered
		}
	}
	return values
}

// measureTone returns the mean darkness and saturation of the color planes.
func measureTone(planes [colorPlaneCount][]float64) (darkness, saturation float64) {
	count := float64(len(planes[luminancePlane]))
	for index, luminance := range planes[luminancePlane] {
		darkness += (white - luminance) / count
		saturation += (math.Abs(planes[redPlane][index]-luminance) + math.Abs(planes[bluePlane][index]-luminance)) / count
	}
	return darkness, saturation
}

func measureAppearance(ctx context.Context, content *io.SectionReader, part imagePart) (result appearance, err error) {
	const strokeQuantile, backdropQuantile = 0.99, 0.6
	reduced, err := decodeImage(ctx, content, reduction{size: appearanceGridSize, part: part, isColor: true, isSketch: true})
	if err != nil {
		return result, err
	}
	bounds, radius := reduced.findBounds(), reduced.size/strokeRadiusDivisor
	var areas [colorPlaneCount][]float64
	for plane := luminancePlane; plane < colorPlaneCount; plane++ {
		areas[plane] = removeLines(reduced.listValues(bounds, plane, white), bounds.Dx(), radius)
		if paper := computeQuantile(areas[plane], paperQuantile); paper >= minPaperLuminance {
			for index, value := range areas[plane] {
				areas[plane][index] = min(white, value*white/paper)
			}
		}
	}
	result.darkness, result.saturation = measureTone(areas)
	result.fill = measureFill(areas, bounds.Dx())
	result.backdrop = computeQuantileColor(backdropQuantile, func(plane int) []float64 { return reduced.listValues(bounds, plane, white) })
	darkest := make([]float64, bounds.Dx()*bounds.Dy())
	for index := range darkest {
		darkest[index] = white - reduced.cells[(bounds.Min.Y+index/bounds.Dx())*reduced.size+bounds.Min.X+index%bounds.Dx()].maxDarkness
	}
	contrasts := removeLines(darkest, bounds.Dx(), radius)
	for index, luminance := range darkest {
		contrasts[index] -= luminance
	}
	result.strokeContrast = computeQuantile(contrasts, strokeQuantile)
	isLine := make([]bool, len(contrasts))
	for index, contrast := range contrasts {
		isLine[index] = contrast >= max(paperTolerance, result.strokeContrast/3)
	}
	result.crossingCount, result.enclosedShare = measureLineStructure(isLine, bounds.Dx())
	reduced.equalizeIllumination(bounds)
	result.tonedShare = measureTonedShare(removeLines(reduced.listValues(bounds, luminancePlane, white), bounds.Dx(), radius))
	return result, nil
}
