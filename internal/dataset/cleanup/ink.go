package cleanup

import (
	"errors"
	"image"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/dataset/decoding"
)

const (
	// minStrokeContrast is the ink by which a stroke's darkest pixel exceeds its surroundings. Paper grain stays below.
	minStrokeContrast = 48
	// minStrokeWidth is the width in model pixels below which strokes are widened.
	minStrokeWidth = 0.75
	// strokeWidthExponent compresses the widths below minStrokeWidth, so that a finer pen stays the lighter one.
	strokeWidthExponent = 0.1
	// crossedCellsPerLength is the mean number of cells that a line of unit length and random direction crosses.
	crossedCellsPerLength = 4 / math.Pi
)

// ConvertToSketch returns size×size values of ink: the fraction of the paper's luminance that is absorbed. Transparency,
// padding and whatever surrounds the sheet are paper. reduced.size must be a multiple of size.
func ConvertToSketch(reduced *decoding.ReducedImage, size int) ([]uint8, error) {
	sheet := findSheet(reduced)
	equalizeIllumination(reduced, sheet)
	paper, err := measurePaper(reduced, sheet)
	if err != nil {
		return nil, err
	}
	means, peaks := make([]float64, len(reduced.Cells)), make([]float64, len(reduced.Cells))
	for index, value := range reduced.Cells {
		if image.Pt(index%reduced.Size, index/reduced.Size).In(sheet) {
			means[index] = value.Coverage * decoding.White * (1 - value.FlattenAlpha(decoding.LuminancePlane, decoding.White)/paper)
			peaks[index] = decoding.White * (1 - (decoding.White-value.MaxDarkness)/paper)
		}
	}
	factor := reduced.Size / size
	strokeInk, strokeWidth := measureStrokes(means, peaks, reduced.Size)
	gain := 1.0
	if width := strokeWidth / float64(factor); width < minStrokeWidth && max(reduced.Width, reduced.Height) >= 2*size {
		gain = math.Pow(width/minStrokeWidth, strokeWidthExponent-1)
	}
	widened, limits := make([]float64, size*size), make([]float64, size*size)
	for index, mean := range means {
		target := index/reduced.Size/factor*size + index%reduced.Size/factor
		widened[target] += (mean + (gain-1)*strokeInk[index]) / float64(factor*factor)
		limits[target] = max(limits[target], peaks[index])
	}
	sketch := make([]uint8, size*size)
	for index := range sketch {
		sketch[index] = decoding.RoundToByte(min(widened[index], limits[index])) // No pixel is darker than the pen.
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
