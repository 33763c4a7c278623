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
	losses := h.losses
	if own := slices.Index(h.keys[:], float32(pairIndex+1)); own >= 0 {
		losses[own] = 0
	}
	slices.Sort(losses[:])
	rank := int(math.Ceil(minPairShare * float64(min(pairCount, historyLength))))
	return max(minLoss, losses[historyLength-rank])
}

// maskRareResiduals sets residuals to 0 in each cell whose local loss exceeds the limit of its region. Without that, the teacher
// memorizes a mark of one drawing, and its deposit copies the mark. A smaller gradient would not do, because the optimizer normalizes
// its updates. See journal/leakage.md.
func (r *run) maskRareResiduals(residuals *nn.Tensor, b batch) *nn.Tensor {
	const windowSigma = 0.7 // in cells
	if !r.options.HasLayout {
		return residuals
	}
	blurred := r.tape.Blur(r.tape.WrapValues(residuals.Shape, residuals.Values), r.toneTaps)
	cellSize, side, mask := int(8*r.getScale()), residuals.Width, r.tape.NewInput(residuals.Shape)
	for image, pairIndex := range b.pairIndices {
		var limits, maxima [lossHistoryCount]float32
		crop := plane.Plane{Width: side, Height: side, Values: blurred.Values[image*side*side:][:side*side]}
		cells := crop.MultiplyValues(crop).Resize(side/cellSize, side/cellSize).Blur(windowSigma)
		for cell, square := range cells.Values {
			history := b.getHistoryIndex(image, cell%cells.Width*cellSize+cellSize/2, cell/cells.Width*cellSize+cellSize/2)
			if limits[history] == 0 {
				limits[history] = r.lossHistories[history].computeLimit(pairIndex, r.pairs.GetCount())
			}
			loss := max(minLoss, square*r.toneWeight)
			maxima[history], cells.Values[cell] = max(maxima[history], loss), plane.ConvertBool(loss <= limits[history])
		}
		for history, loss := range maxima {
			if loss > 0 {
				r.lossHistories[history].addLoss(pairIndex, loss)
			}
		}
		repeatCells(mask.Values[image*side*side:][:side*side], side, cells)
	}
	return r.tape.Multiply(residuals, mask)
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

// getHistoryIndex returns the index in run.lossHistories of pixel (x, y) of one crop.
func (c inputs) getHistoryIndex(image, x, y int) int {
	region := layout.GetRegion(c.positions.Values[c.positions.GetOffset(image, y/unet.BlockSize, x/unet.BlockSize):])
	if isOnGarment := c.photos.Values[c.photos.GetOffset(image, y, x)] > 0; isOnGarment {
		return region
	}
	return layout.RegionCount + region
}
