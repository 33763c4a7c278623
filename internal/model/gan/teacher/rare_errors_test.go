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
	prepared := r.live.Prepare(r.pairs.GetPhoto(0))
	computeMaxGradient := func(pairIndex int, residual float32) float32 {
		r.tape.Reset()
		b := batch{inputs: r.live.newInputs(&r.tape, 1, size), pairIndices: []int{pairIndex}}
		b.loadCrop(0, prepared, size, 0, 0)
		residuals := r.tape.NewVariable(nn.NewShape(1, size, size, 1))
		copy(residuals.Values, slices.Repeat([]float32{residual}, size*size))
		r.tape.AddSquaredError(r.maskRareResiduals(residuals, b), nil, 1)
		r.tape.Backpropagate()
		return slices.Max(r.tape.GetGradients(residuals))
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
