package gan

import (
	"math/rand/v2"

	"github.com/sketchmix/sketchmix/internal/model/gan/finder"
	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// cropSelector applies a layout.ErrorGrid to the batches of a sampleSet.
type cropSelector struct {
	errors layout.ErrorGrid
	// cells has one entry for each crop of the current batch.
	cells []int
}

// acceptCrop takes the channels of a prepared photo at the crop's center. A nil selector accepts every crop.
func (s *cropSelector) acceptCrop(center []uint8, random *rand.Rand) bool {
	if s == nil {
		return true
	}
	cell := layout.GetErrorCell([layout.PlaneCount]uint8(center[finder.ChannelCount:]))
	if !s.errors.AcceptCrop(cell, random) {
		return false
	}
	s.cells = append(s.cells, cell)
	return true
}

// recordErrors takes the residuals of the crops that were accepted since its previous call.
func (s *cropSelector) recordErrors(residuals *nn.Tensor) {
	length := len(residuals.Values) / residuals.BatchSize
	for image, cell := range s.cells {
		values := residuals.Values[image*length:][:length]
		s.errors.AddError(cell, nn.ComputeDotProduct(values, values))
	}
	s.cells = s.cells[:0]
}
