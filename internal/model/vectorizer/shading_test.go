package vectorizer

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

func TestTonesLeaveNodesForTheStrokes(t *testing.T) {
	t.Parallel()
	const size, strokeNodeCount, maxNodeCount = 64, 2000, 2500
	random := rand.New(rand.NewPCG(1, 2))
	grain := plane.Generate(size, size, func(x, y int) float32 {
		return random.Float32() * plane.ConvertBool(min(x, y) >= 8 && max(x, y) < size-8)
	}).Blur(0.7)
	require.Greater(t, countNodes(traceGrain(grain, nil)), maxNodeCount-strokeNodeCount)
	strokes := []curve.Shape{{Paths: []curve.Path{make(curve.Path, strokeNodeCount-1)}, Width: 1}}
	require.LessOrEqual(t, countNodes(traceGrain(grain, strokes)), maxNodeCount-strokeNodeCount)
}
