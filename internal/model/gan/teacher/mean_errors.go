package teacher

import (
	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/unet"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// getErrorGridSize returns the number of cells of run.meanErrors on each axis of the garment's bounding box and its margin. Few
// drawings would share a smaller cell.
func getErrorGridSize(imageSize int) int { return imageSize / 4 }

// amplifyMeanErrors updates the moving average of residuals at each position in the garment, and adds it to the gradients of fakes.
// A thin mark that every drawing has, such as a raglan seam, is a small part of one batch's error, and the critic removes its
// faint beginnings. In the average, the displaced seams of the photos cancel and that mark remains.
func (r *run) amplifyMeanErrors(residuals, positions, fakes, interior *nn.Tensor) {
	// maxNoise exceeds what a mark of one drawing adds to an average. gain is relative to an unblurred tone loss.
	const rate, maxNoise, gain = 0.015, 0.1, 10
	if !r.options.HasLayout {
		return
	}
	gradients, side, gridSize := r.tape.GetGradients(fakes), residuals.Width, getErrorGridSize(r.pairs.Size)
	scale := 2 * gain * r.toneWeight / float32(len(gradients))
	for block := range positions.CountPixels() {
		first := unet.BlockSize * (block/positions.Width*side + block%positions.Width)
		pixels, weight := [blockArea]int{first, first + 1, first + side, first + side + 1}, interior.Values[first]
		if weight == 0 {
			continue
		}
		mean := &r.meanErrors[layout.GetCell(positions.Values[block*layout.FeatureCount:], gridSize)]
		for _, pixel := range pixels {
			*mean += rate / blockArea * weight * (residuals.Values[pixel] - *mean)
		}
		for _, pixel := range pixels {
			gradients[pixel] += scale * weight * (*mean - plane.Clamp(*mean, -maxNoise, maxNoise))
		}
	}
}
