package teacher

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

func TestTeacherDoesNotMemorizeALogoOfOneDrawing(t *testing.T) {
	t.Parallel()
	const size = 64
	for name, center := range map[string][2]float64{"garment": {0.5, 0.5}, "backdrop": {0.15, 0.75}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pairs := phototest.DrawPairs(5, 16, size, 1, false)
			logo := phototest.Shirt{CenterX: center[0], CenterY: center[1], Width: 0.15, Height: 0.15}.DrawMask(size)
			copy(pairs.GetSketch(0), plane.EncodeBytes(plane.DecodeBytes(pairs.GetSketch(0), size)[0].Invert().MultiplyValues(logo.Invert()).Invert()))
			trained := trainTeacher(t, pairs, Options{HasLayout: true, StepCount: 320})
			ink, _ := plane.DecodeBytes(trained.Draw(trained.Prepare(pairs.GetPhoto(0)), 0), size)[0].ComputeWeightedMoments(logo)
			require.Less(t, ink, float32(0.1))
		})
	}
}

func TestOnlyAResidualThatTenOtherPairsReachedHasAGradient(t *testing.T) {
	const size, pairCount = 32, 64
	r, err := newRun(phototest.DrawPairs(1, 2*pairCount, size, 1, false), Options{HasLayout: true})
	require.NoError(t, err)
	r.scaleToneLoss()
	prepared, s := r.live.Prepare(r.pairs.GetPhoto(0)), newTestShard(r)
	computeMaxGradient := func(pairIndex int, residual float32) float32 {
		s.tape.Reset()
		b := example{inputs: r.live.newInputs(s.tape, size), crop: crop{pairIndex: pairIndex}}
		b.loadCrop(prepared, size, 0, 0)
		residuals := s.tape.NewVariable(nn.NewShape(1, size, size, 1))
		copy(residuals.Values, slices.Repeat([]float32{residual}, size*size))
		s.tape.AddSquaredError(s.maskRareResiduals(residuals, b), nil, 1)
		s.tape.Backpropagate()
		s.mergeRegionLosses()
		return slices.Max(s.tape.GetGradients(residuals))
	}
	// No pair with a small residual has shown the regions, and the ten pairs are sampled repeatedly.
	for cropIndex := range 2 * historyLength {
		require.Zero(t, computeMaxGradient(cropIndex%10, 1), "crop %d", cropIndex)
	}
	require.Positive(t, computeMaxGradient(10, 1))
	require.Positive(t, computeMaxGradient(0, 1))
	for pairIndex := 1; pairIndex < pairCount; pairIndex++ {
		computeMaxGradient(pairIndex, 0.5)
	}
	require.Zero(t, computeMaxGradient(0, 1), "a pair's new loss must replace its old one")
	require.Positive(t, computeMaxGradient(0, 0.4))
}

func TestCheckpointHoldsTheLossHistories(t *testing.T) {
	t.Parallel()
	pairs, options := phototest.DrawPairs(3, 4, 32, 1, false), Options{HasLayout: true, StepCount: reportInterval + 3}
	var checkpoint []byte
	options.Report = func(_ float64, encodeCheckpoint func() []byte) error {
		checkpoint = encodeCheckpoint()
		return nil
	}
	expected := trainTeacher(t, pairs, options).Encode()
	options.Checkpoint, options.Report = checkpoint, nil
	require.Equal(t, expected, trainTeacher(t, pairs, options).Encode())
}
