package teacher

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/unet"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

const (
	// minLoss is a local tone loss that is too small to see. Blank paper has a mean loss of 1.
	minLoss = 0.005
	// historyLength is the number of pairs of the smallest shared style, so that no random subset of them sets its limits.
	historyLength = 64
	// lossHistoryCount gives each region of package layout one history for the garment and one for the backdrop.
	lossHistoryCount = 2 * layout.RegionCount
)

// lossHistory holds the largest local tone loss in one region, for each of the last distinct pairs whose crops showed that region. The
// newest entry is last, and an unused one is 0. A key is a pair's index plus 1, as a float like all state of a checkpoint.
type lossHistory struct{ keys, losses [historyLength]float32 }

// addLoss replaces the entry of pairIndex, or else the oldest one.
func (h *lossHistory) addLoss(pairIndex int, loss float32) {
	replaced := max(0, slices.Index(h.keys[:], float32(pairIndex+1)))
	copy(h.keys[replaced:], h.keys[replaced+1:])
	copy(h.losses[replaced:], h.losses[replaced+1:])
	h.keys[historyLength-1], h.losses[historyLength-1] = float32(pairIndex+1), loss
}

// computeLimit returns the largest loss that 15% of the pairs have reached, without the entry of pairIndex, and at least minLoss. A button
// that every drawing has raises it. A logo in one drawing does not, however often that drawing is sampled and however few others
// show the region. pairCount is the number of training pairs.
func (h *lossHistory) computeLimit(pairIndex, pairCount int) float32 {
	const minPairShare = 0.15
	rank := int(math.Ceil(minPairShare * float64(min(pairCount, historyLength))))
	var buffer [historyLength]float32
	largest := buffer[:rank] // in ascending order
	for entry, loss := range h.losses {
		if loss > largest[0] && h.keys[entry] != float32(pairIndex+1) {
			position := 0
			for ; position+1 < rank && largest[position+1] < loss; position++ {
				largest[position] = largest[position+1]
			}
			largest[position] = loss
		}
	}
	return max(minLoss, largest[0])
}

// maskRareResiduals sets residuals to 0 in each cell whose local loss exceeds the limit of its region. Without that, the teacher
// memorizes a mark of one drawing, and its deposit copies the mark. A smaller gradient would not do, because the optimizer normalizes
// its updates. See journal/leakage.md.
func (s *shard) maskRareResiduals(residuals *nn.Tensor, e example) *nn.Tensor {
	const windowSigma = 0.7 // in cells
	if !s.options.HasLayout {
		return residuals
	}
	blurred := s.tape.Blur(s.tape.WrapValues(residuals.Shape, residuals.Values), s.toneTaps)
	cellSize, side, mask := int(8*s.getScale()), residuals.Width, s.tape.NewInput(residuals.Shape)
	var limits, maxima [lossHistoryCount]float32
	errors := plane.Plane{Width: side, Height: side, Values: blurred.Values}
	cells := errors.MultiplyValues(errors).Resize(side/cellSize, side/cellSize).Blur(windowSigma)
	for cell, square := range cells.Values {
		history := e.getHistoryIndex(cell%cells.Width*cellSize+cellSize/2, cell/cells.Width*cellSize+cellSize/2)
		if limits[history] == 0 {
			limits[history] = s.lossHistories[history].computeLimit(e.pairIndex, s.pairs.GetCount())
		}
		loss := max(minLoss, square*s.toneWeight)
		maxima[history], cells.Values[cell] = max(maxima[history], loss), plane.ConvertBool(loss <= limits[history])
	}
	for history, loss := range maxima {
		if loss > 0 {
			s.regionLosses = append(s.regionLosses, regionLoss{history, e.pairIndex, loss})
		}
	}
	repeatCells(mask.Values, side, cells)
	return s.tape.Multiply(residuals, mask)
}

// regionLoss is the largest local tone loss of one crop in the region with the given index in run.lossHistories.
type regionLoss struct {
	historyIndex, pairIndex int
	loss                    float32
}

func (s *shard) mergeRegionLosses() {
	for _, measured := range s.regionLosses {
		s.lossHistories[measured.historyIndex].addLoss(measured.pairIndex, measured.loss)
	}
	s.regionLosses = s.regionLosses[:0]
}

// repeatCells enlarges cells to side×side pixels. Interpolation would leave a gradient in a masked cell.
func repeatCells(pixels []float32, side int, cells plane.Plane) {
	for cellY := range cells.Height {
		rows := pixels[cellY*side/cells.Height*side : (cellY+1)*side/cells.Height*side]
		for x := range side {
			rows[x] = cells.GetPixel(x*cells.Width/side, cellY)
		}
		for start := side; start < len(rows); start += side {
			copy(rows[start:], rows[:side])
		}
	}
}

// getHistoryIndex returns the index in run.lossHistories of pixel (x, y).
func (c inputs) getHistoryIndex(x, y int) int {
	region := layout.GetRegion(c.positions.Values[c.positions.GetOffset(0, y/unet.BlockSize, x/unet.BlockSize):])
	if isOnGarment := c.photos.Values[c.photos.GetOffset(0, y, x)] > 0; isOnGarment {
		return region
	}
	return layout.RegionCount + region
}
