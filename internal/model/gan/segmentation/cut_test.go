package segmentation

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestCutIsMinimalAlsoAfterAChangeOfExcesses(t *testing.T) {
	t.Parallel()
	const width, height = 4, 3
	rapid.Check(t, func(t *rapid.T) {
		graph := newGridGraph(width, height)
		for index := range width * height {
			for direction, offset := range directions {
				if x, y := index%width+offset[0], index/width+offset[1]; x >= 0 && x < width && y >= 0 && y < height {
					graph.getNode(index%width, index/width).capacities[direction] = rapid.Int32Range(0, 6).Draw(t, "capacity")
				}
			}
		}
		original := &gridGraph{nodes: slices.Clone(graph.nodes), stride: graph.stride}
		// Bit i of sourceSet is set if pixel i is on the source's side.
		computeCost := func(sourceSet int) (cost int32) {
			for index := range width * height {
				current := original.getNode(index%width, index/width)
				if sourceSet>>index&1 == 0 {
					cost += current.excess
					continue
				}
				for direction, offset := range directions {
					if current.capacities[direction] > 0 && sourceSet>>(index+offset[1]*width+offset[0])&1 == 0 {
						cost += current.capacities[direction]
					}
				}
			}
			return cost
		}
		for range 2 {
			for index := range width * height {
				change := rapid.Int32Range(-20, 20).Draw(t, "excess")
				graph.getNode(index%width, index/width).excess += change
				original.getNode(index%width, index/width).excess += change
			}
			graph.maximizeFlow()
			sourceSet, minCost := 0, int32(math.MaxInt32)
			for index := range width * height {
				if graph.getNode(index%width, index/width).tree == sourceTree {
					sourceSet |= 1 << index
				}
			}
			for candidate := range 1 << (width * height) {
				minCost = min(minCost, computeCost(candidate))
			}
			require.Equal(t, minCost, computeCost(sourceSet))
		}
	})
}
