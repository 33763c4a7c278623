package fidelity

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

func createRandomPatches(seed uint64, count int) []patch {
	random, patches := rand.New(rand.NewPCG(seed, 0)), make([]patch, count)
	for index := range patches {
		nn.FillNormal(patches[index][:], 1, random)
	}
	return patches
}

func TestLacksMatchTheirDefinition(t *testing.T) {
	drawing, generated := createRandomPatches(1, gridSize*gridSize), createRandomPatches(2, gridSize*gridSize)
	for cell, actual := range measureLacks(drawing, generated).Values {
		expected := math.Inf(1)
		for y := max(cell/gridSize-2, 0); y <= min(cell/gridSize+2, gridSize-1); y++ {
			for x := max(cell%gridSize-2, 0); x <= min(cell%gridSize+2, gridSize-1); x++ {
				var squareSum float64
				for index, value := range generated[y*gridSize+x] {
					lack := float64(max(drawing[cell][index]-value, 0))
					squareSum += lack * lack
				}
				expected = min(expected, math.Sqrt(squareSum))
			}
		}
		require.InDelta(t, expected, actual, 1e-4, "cell %d", cell)
	}
}

func TestNearestDistancesMatchTheirDefinition(t *testing.T) {
	queries, patches := createRandomPatches(1, candidateCount), createRandomPatches(2, 3*blockSize+5)
	nn.CombineValues(patches[blockSize][:], queries[3][:], 1.1, queries[4][:], 0.1)
	for query, actual := range measureCommonDistances(queries, []Profile{{patches: patches}}) {
		expected := queries[query].computeNorm()
		for _, candidate := range patches {
			gain := nn.ComputeDotProduct(queries[query][:], candidate[:]) / nn.ComputeDotProduct(candidate[:], candidate[:])
			nn.CombineValues(candidate[:], candidate[:], plane.Clamp(gain, 1/1.2, 1.2), queries[query][:], -1)
			expected = min(expected, candidate.computeNorm())
		}
		require.InDelta(t, expected, actual, 1e-3, "query %d", query)
	}
}

func TestSlopesAreCentralDifferences(t *testing.T) {
	image := plane.New(19, 7)
	nn.FillNormal(image.Values, 1, rand.New(rand.NewPCG(1, 0)))
	actual := computeSlopes(image)
	for index := range image.Values {
		slopeX, slopeY := image.ComputeGradient(index%image.Width, index/image.Width)
		require.InDeltaSlice(t, []float32{slopeX, slopeY}, []float32{actual.x.Values[index], actual.y.Values[index]}, 1e-6)
	}
}
