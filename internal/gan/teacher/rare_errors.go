package teacher

import (
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/gan/layout"
	"github.com/sketchmix/sketchmix/internal/gan/plane"
	"github.com/sketchmix/sketchmix/internal/gan/unet"
	"github.com/sketchmix/sketchmix/internal/nn"
)

// minLoss is a local tone loss that is too small to see. Blank paper has a mean loss of 1.
const minLoss = 0.005

// lossHistory holds the largest local tone loss in one region of the garment, for each of the last crops that showed it. The
// newest is last, and 0 is no entry.
type lossHistory [32]float32

func (h *lossHistory) addLoss(loss float32) { h[copy(h[:], h[1:])] = loss }

// computeLimit returns a high quantile, or infinity for an empty history. A button that every drawing has raises it. A logo in one
// drawing does not.
func (h *lossHistory) computeLimit() float32 {
	const quantile = 0.85
	first := slices.IndexFunc(h[:], func(loss float32) bool { return loss > 0 })
	if first < 0 {
		return math.MaxFloat32
	}
	return plane.ComputeQuantile(h[first:], quantile)
}

// clipResiduals scales residuals down where their local loss exceeds the limit of its region. Without that, the teacher
// memorizes a mark of one drawing, and its deposit copies the mark. See journal/leakage.md.
func (r *run) clipResiduals(residuals *nn.Tensor, crops inputs) *nn.Tensor {
	const windowSigma = 0.7 // in cells
	if !r.options.HasLayout {
		return residuals
	}
	blurred := r.tape.Blur(r.tape.WrapValues(residuals.Shape, residuals.Values), r.toneTaps)
	cellSize, side, factors := int(8*r.getScale()), residuals.Width, r.tape.NewInput(residuals.Shape)
	for image := range residuals.BatchSize {
		var limits, maxima [layout.RegionCount]float32
		crop := plane.Plane{Width: side, Height: side, Values: blurred.Values[image*side*side:][:side*side]}
		cells := crop.MultiplyValues(crop).Resize(side/cellSize, side/cellSize).Blur(windowSigma)
		for cell, square := range cells.Values {
			x, y := cell%cells.Width*cellSize+cellSize/2, cell/cells.Width*cellSize+cellSize/2
			region := layout.GetRegion(crops.positions.Values[crops.positions.GetOffset(image, y/unet.BlockSize, x/unet.BlockSize):])
			loss := max(minLoss, square*r.toneWeight)
			if isOnGarment := crops.photos.Values[crops.photos.GetOffset(image, y, x)] > 0; isOnGarment || loss > minLoss {
				maxima[region] = max(maxima[region], loss)
			}
			if limits[region] == 0 {
				limits[region] = r.lossHistories[region].computeLimit()
			}
			cells.Values[cell] = float32(math.Sqrt(float64(min(limits[region], loss) / loss)))
		}
		for region, loss := range maxima {
			if loss > 0 {
				r.lossHistories[region].addLoss(loss)
			}
		}
		copy(factors.Values[image*side*side:], cells.Resize(side, side).Values)
	}
	return r.tape.Multiply(residuals, factors)
}
