package blend

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

func TestASmallWeightChangesTheSketchLittle(t *testing.T) {
	hatch := plane.Generate(32, 32, func(x, y int) float32 { return []float32{0, 0.2, 0.3, 0.9, 0.3, 0.2}[(x+y)%6] })
	layers := []Layer{{Ink: hatch, Weight: 0.99}, {Ink: plane.New(32, 32).Invert(), Weight: 0.01}}
	require.InDeltaSlice(t, hatch.Values, TransportInk(layers, TransportOptions{StrokeScale: 1}).Values, 0.02)
}
