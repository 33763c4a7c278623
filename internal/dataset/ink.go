package dataset

import (
	"errors"
	"image"
	"math"
	"slices"
)

const (
	// minAnalysisSize is the coarsest grid on which a scan's sheet and strokes are measured: 2.3 mm per cell on A4.
	minAnalysisSize = 128
	// minStrokeContrast is the ink by which a stroke's darkest pixel exceeds its surroundings. Paper grain stays below.
	minStrokeContrast = 48
	// minStrokeWidth is the width in model pixels below which strokes are widened.
	minStrokeWidth = 0.75
	// strokeWidthExponent compresses the widths below minStrokeWidth, so that a finer pen stays the lighter one.
	strokeWidthExponent = 0.1
	// crossedCellsPerLength is the mean number of cells that a line of unit length and random direction crosses.
	crossedCellsPerLength = 4 / math.Pi
)

// getAnalysisSize returns the multiple of size to which a sketch whose longer side has sidePixels is reduced first.
func getAnalysisSize(size, sidePixels int) int {
	if sidePixels < minScanSidePixels {
		return size
	}
	// A cell must span several pixels, because a stroke's width is measured from the cell's mean and its darkest pixel.
	const minCellPixels = 2
	return size * max(1, min((minAnalysisSize+size-1)/size, sidePixels/(minCellPixels*size)))
}

// convertToSketch returns size×size values of ink: the fraction of the paper's luminance that is absorbed. Transparency,
// padding and whatever surrounds the sheet are paper. reduced.size must be a multiple of size.
func convertToSketch(reduced *reducedImage, size int) ([]uint8, error) {
	sheet := reduced.findSheet()
	reduced.equalizeIllumination(sheet)
	paper, err := reduced.measurePaper(sheet)
	if err != nil {
		return nil, err
	}
	means, peaks := make([]float64, len(reduced.cells)), make([]float64, len(reduced.cells))
	for index, value := range reduced.cells {
		if image.Pt(index%reduced.size, index/reduced.size).In(sheet) {
			means[index] = value.coverage * white * (1 - value.flattenAlpha(luminancePlane, white)/paper)
			peaks[index] = white * (1 - (white-value.maxDarkness)/paper)
		}
	}
	factor := reduced.size / size
	strokeInk, strokeWidth := measureStrokes(means, peaks, reduced.size)
	gain := 1.0
	if width := strokeWidth / float64(factor); width < minStrokeWidth && max(reduced.width, reduced.height) >= 2*size {
		gain = math.Pow(width/minStrokeWidth, strokeWidthExponent-1)
	}
	widened, limits := make([]float64, size*size), make([]float64, size*size)
	for index, mean := range means {
		target := index/reduced.size/factor*size + index%reduced.size/factor
		widened[target] += (mean + (gain-1)*strokeInk[index]) / float64(factor*factor)
		limits[target] = max(limits[target], peaks[index])
	}
	sketch := make([]uint8, size*size)
	for index := range sketch {
		sketch[index] = roundToByte(min(widened[index], limits[index])) // No pixel is darker than the pen.
	}
	if slices.Max(sketch) == 0 {
		return nil, errors.New("sketch is blank; scan or export it again")
	}
	return sketch, nil
}

// measureStrokes returns each cell's ink that belongs to a stroke, and the strokes' mean width in cells, which is infinite
// if there is no thin one. The inside of a tone or of a dense hatch is no stroke, so it keeps its mean.
func measureStrokes(means, peaks []float64, size int) (strokeInk []float64, width float64) {
	strokeInk = make([]float64, len(means))
	var inkSum, capacitySum float64
	for index, peak := range peaks {
		if peak < minStrokeContrast {
			continue
		}
		minMean, minPeak := means[index], peak
		for y := max(0, index/size-1); y < min(size, index/size+2); y++ {
			for x := max(0, index%size-1); x < min(size, index%size+2); x++ {
				minMean, minPeak = min(minMean, means[y*size+x]), min(minPeak, peaks[y*size+x])
			}
		}
		if background := max(0, minMean); peak-minPeak >= minStrokeContrast {
			strokeInk[index] = max(0, means[index]-background)
			inkSum, capacitySum = inkSum+strokeInk[index], capacitySum+peak-background
		}
	}
	if inkSum <= 0 || inkSum >= capacitySum {
		return strokeInk, math.Inf(1)
	}
	// A stroke of width w touches crossedCellsPerLength + w cells per unit of length, and fills w of them.
	return strokeInk, crossedCellsPerLength * inkSum / (capacitySum - inkSum)
}
