package teacher

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/layout"
	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

func TestOnlyAnErrorOfManyDrawingsIsAmplified(t *testing.T) {
	const side, stepCount = 4, 200
	r, err := newRun(phototest.DrawPairs(1, 1, 32, 1, false), Options{HasLayout: true})
	require.NoError(t, err)
	r.toneWeight = 1
	s := newTestShard(r)
	shape, positions := nn.NewShape(1, side, side, 1), s.tape.NewInput(nn.NewShape(1, side/2, side/2, layout.FeatureCount))
	for block := range positions.CountPixels() {
		layout.ComputeFeatures(positions.Values[block*layout.FeatureCount:], [layout.PlaneCount]uint8{uint8(block % 2 * 255), uint8(block / 2 * 255)})
	}
	fakes, interior := s.tape.NewVariable(shape), nn.NewConstant(shape, slices.Repeat([]float32{1}, side*side))
	for step := range stepCount {
		// Every drawing has a seam in the last block, and one in 50 has a logo in the first.
		residuals := make([]float32, side*side)
		copy(residuals[side*side-2:], []float32{-1, -1})
		if step%50 == 0 {
			copy(residuals, []float32{-1, -1, 0, 0, -1, -1})
		}
		s.amplifyMeanErrors(nn.NewConstant(shape, residuals), positions, fakes, interior)
		s.mergeBlockErrors()
	}
	gradients := s.tape.GetGradients(fakes)
	require.Zero(t, gradients[0])
	require.Less(t, gradients[side*side-1], float32(-0.2*stepCount))
}

func TestLostMarkOnADarkFillIsAmplifiedAsOnAGrayOne(t *testing.T) {
	r, err := newRun(phototest.DrawPairs(1, 1, 32, 1, false), Options{HasLayout: true})
	require.NoError(t, err)
	copy(r.meanErrors, slices.Repeat([]float32{0.9}, len(r.meanErrors)))
	computeGradient := func(fillInk float32) float32 {
		r.toneWeight = 3 / (fillInk * fillInk) // The garment covers a third of the image.
		s, shape := newTestShard(r), nn.NewShape(1, 2, 2, 1)
		fakes, ones := s.tape.NewVariable(shape), nn.NewConstant(shape, []float32{1, 1, 1, 1})
		s.amplifyMeanErrors(ones, nn.NewConstant(nn.NewShape(1, 1, 1, layout.FeatureCount), make([]float32, layout.FeatureCount)), fakes, ones)
		return s.tape.GetGradients(fakes)[0]
	}
	require.InEpsilon(t, computeGradient(0.45), computeGradient(0.9), 0.01)
}
