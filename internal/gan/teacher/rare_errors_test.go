package teacher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/gan/phototest"
	"github.com/sketchmix/sketchmix/internal/gan/plane"
)

func TestTeacherDoesNotMemorizeALogoOfOneDrawing(t *testing.T) {
	t.Parallel()
	const size = 64
	pairs := phototest.DrawPairs(1, 32, size, 1, false)
	logo := phototest.Shirt{CenterX: 0.5, CenterY: 0.5, Width: 0.15, Height: 0.15}.DrawMask(size)
	copy(pairs.GetSketch(0), plane.EncodeBytes(plane.DecodeBytes(pairs.GetSketch(0), size)[0].Invert().MultiplyValues(logo.Invert()).Invert()))
	trained := trainTeacher(t, pairs, Options{HasLayout: true, StepCount: 320})
	ink, _ := plane.DecodeBytes(trained.Draw(trained.Prepare(pairs.GetPhoto(0)), 0), size)[0].ComputeWeightedMoments(logo)
	require.Less(t, ink, float32(0.1))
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
