package cleanup

import (
	"errors"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/common/slicepool"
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

// planePool holds buffers with one value per cell.
var planePool slicepool.Pool[float64]

// ConvertToSketch returns size×size values of ink: the fraction of the paper's luminance that is absorbed. Transparency,
// padding and whatever surrounds the sheet are paper. reduced.size must be a multiple of size.
func ConvertToSketch(reduced *decoding.ReducedImage, size int) ([]uint8, error) {
	sheet := removeDarkFrame(reduced, findSheet(reduced))
	equalizeIllumination(reduced, sheet)
	paper, err := measurePaper(reduced, sheet)
	if err != nil {
		return nil, err
	}
	cellCount := len(reduced.Cells)
	planes := planePool.GetZeroedSlice(3 * cellCount)
	defer planePool.PutSlice(planes)
	means, peaks, strokeInk := planes[:cellCount], planes[cellCount:2*cellCount], planes[2*cellCount:]
	inkPerLuminance := decoding.White / paper
	for y := sheet.Min.Y; y < sheet.Max.Y; y++ {
		for index := y*reduced.Size + sheet.Min.X; index < y*reduced.Size+sheet.Max.X; index++ {
			value := &reduced.Cells[index]
			means[index] = value.Coverage * (decoding.White - value.FlattenAlpha(decoding.LuminancePlane, decoding.White)*inkPerLuminance)
			peaks[index] = decoding.White * (1 - (decoding.White-value.MaxDarkness)/paper)
		}
	}
	factor, strokeWidth := reduced.Size/size, measureStrokes(strokeInk, means, peaks, reduced.Size)
	gain := 1.0
	if width := strokeWidth / float64(factor); width < minStrokeWidth && max(reduced.Width, reduced.Height) >= 2*size {
		gain = math.Pow(width/minStrokeWidth, strokeWidthExponent-1)
	}
	sketch, cellShare := make([]uint8, size*size), 1/float64(factor*factor)
	for y := range size {
		for x := range size {
			var widened, limit float64
			for cellY := y * factor; cellY < (y+1)*factor; cellY++ {
				for index := cellY*reduced.Size + x*factor; index < cellY*reduced.Size+(x+1)*factor; index++ {
					if widened += (means[index] + (gain-1)*strokeInk[index]) * cellShare; peaks[index] > limit {
						limit = peaks[index]
					}
				}
			}
			sketch[y*size+x] = min(decoding.RoundToByte(widened), decoding.RoundToByte(limit)) // No pixel is darker than the pen.
		}
	}
	if slices.Max(sketch) == 0 {
		return nil, errors.New("sketch is blank; scan or export it again")
	}
	return sketch, nil
}

// measureStrokes sets strokeInk, which is zero, to each cell's ink that belongs to a stroke. It returns the strokes' mean width in cells, which
// is infinite if there is no thin one. The inside of a tone or of a dense hatch is no stroke, so it keeps its mean.
func measureStrokes(strokeInk, means, peaks []float64, size int) (width float64) {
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
		return math.Inf(1)
	}
	// A stroke of width w touches crossedCellsPerLength + w cells per unit of length, and fills w of them.
	return crossedCellsPerLength * inkSum / (capacitySum - inkSum)
}
