package retired

import "github.com/sketchmix/sketchmix/internal/retired/nn"

// centerTap is the index of the middle of a row-major 3×3 grid.
const centerTap = nn.TapCount / 2

// spreadCenterPlane fills a 3×3 grid of planes with copies of its center, each read at an offset of spacing pixels in its
// direction. A 3×3 convolution of such a grid is one filter of up to 9×9 pixels. A single plane stays as it is.
func spreadCenterPlane(grid nn.Tensor, spacing int) {
	for index, plane := range grid {
		if len(grid) > 1 && index != centerTap {
			plane.SetShifted(grid[centerTap], (1-index%3)*spacing, (1-index/3)*spacing)
		}
	}
}

// gatherCenterGradient is the backward pass of spreadCenterPlane. It overwrites scratch.
func gatherCenterGradient(grid nn.Tensor, spacing int, scratch nn.Plane) {
	for index, plane := range grid {
		if len(grid) > 1 && index != centerTap {
			scratch.SetShifted(plane, (index%3-1)*spacing, (index/3-1)*spacing)
			grid[centerTap].SetWeightedSum(grid[centerTap], 1, scratch, 1)
		}
	}
}
