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
	require.Greater(t, countNodes(traceGrain(grain, editableNodeLimit.countToneNodes(nil))), maxNodeCount-strokeNodeCount)
	strokes := []curve.Shape{{Paths: []curve.Path{make(curve.Path, strokeNodeCount-1)}, Width: 1}}
	require.LessOrEqual(t, countNodes(traceGrain(grain, editableNodeLimit.countToneNodes(strokes))), maxNodeCount-strokeNodeCount)
}

func TestGrainWithTooManyNodesLosesLevelsBeforeItsFinestMarks(t *testing.T) {
	t.Parallel()
	const size = 64
	random := rand.New(rand.NewPCG(1, 2))
	grain := plane.Generate(size, size, func(x, y int) float32 {
		return random.Float32() * plane.ConvertBool(min(x, y) >= 8 && max(x, y) < size-8)
	}).Blur(0.7)
	measureError := func(shapes []curve.Shape) float32 {
		return rasterizePlane(curve.Drawing{{Shapes: shapes}}, grain).CombineValues(grain, func(drawn, expected float32) float32 {
			return (drawn - expected) * (drawn - expected)
		}).ComputeMean()
	}
	maxNodeCount := countNodes(traceGrain(grain, noNodeLimit.toneCount)) * 2 / 3
	require.Less(t, measureError(traceGrain(grain, maxNodeCount)), measureError(traceEditableTones(grain, listLevels(10), grainOptions, maxNodeCount)))
}
