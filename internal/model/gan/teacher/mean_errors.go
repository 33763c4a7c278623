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

// amplifyMeanErrors measures residuals at each position in the garment, and adds their moving average to the gradients of fakes.
// A thin mark that every drawing has, such as a raglan seam, is a small part of one batch's error, and the critic removes its
// faint beginnings. In the average, the displaced seams of the photos cancel and that mark remains.
func (s *shard) amplifyMeanErrors(residuals, positions, fakes, interior *nn.Tensor) {
	// maxNoise exceeds what a mark of one drawing adds to an average. gain is relative to an unblurred tone loss.
	const maxNoise, gain = 0.1, 10
	// A dark fill has a toneWeight of 4, with which the critic removed a white line in half of the trainings.
	const minToneWeight = 15
	if !s.options.HasLayout {
		return
	}
	gradients, side, gridSize := s.tape.GetGradients(fakes), residuals.Width, getErrorGridSize(s.pairs.Size)
	scale := 2 * gain * max(s.toneWeight, minToneWeight) / float32(len(gradients))
	for block := range positions.CountPixels() {
		first := unet.BlockSize * (block/positions.Width*side + block%positions.Width)
		pixels, weight := [blockArea]int{first, first + 1, first + side, first + side + 1}, interior.Values[first]
		if weight == 0 {
			continue
		}
		measured := blockError{cell: int32(layout.GetCell(positions.Values[block*layout.FeatureCount:], gridSize)), weight: weight}
		mean := s.meanErrors[measured.cell]
		gradient := scale * weight * (mean - plane.Clamp(mean, -maxNoise, maxNoise))
		for _, pixel := range pixels {
			measured.residual += residuals.Values[pixel] / blockArea
			gradients[pixel] += gradient
		}
		s.blockErrors = append(s.blockErrors, measured)
	}
}

// blockError is the mean residual of one block of pixels in a cell of run.meanErrors. weight is its share of the garment's interior.
type blockError struct {
	cell             int32
	weight, residual float32
}

func (s *shard) mergeBlockErrors() {
	const rate = 0.015
	for _, measured := range s.blockErrors {
		s.meanErrors[measured.cell] += rate * measured.weight * (measured.residual - s.meanErrors[measured.cell])
	}
	s.blockErrors = s.blockErrors[:0]
}
