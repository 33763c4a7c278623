package fidelity

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// layeredSketch holds a sketch's ink, and each pixel's distance from the outside of its garment. Both are bytes, to save memory.
type layeredSketch struct {
	size         int
	inks, depths []uint8
}

// newLayeredSketch takes the arguments of ComputeProfile, and the hull of sketch at any size.
func newLayeredSketch(sketch, mask, hull plane.Plane) layeredSketch {
	size := sketch.Width
	// The mask ends in the middle of the outline's stroke, and the hull at its outer edge. Only the mask has the narrow slits.
	garment := hull.Resize(size, size).SelectAbove(0.5).MultiplyValues(mask.SelectAbove(0.5).Dilate(float32(size) / 256))
	// A closed outline has an exact outside, also in the slits that the mask lacks.
	const minClosedShare = 0.9
	closed := sketch.SelectAbove(0.2 * slices.Max(sketch.Values)).FillHoles(len(sketch.Values)).MultiplyValues(garment)
	if closed.ComputeMean() > minClosedShare*garment.ComputeMean() {
		garment = closed
	}
	depths := garment.Invert().ComputeDistances().MapValues(func(depth float32) float32 { return depth / 255 })
	return layeredSketch{size, plane.EncodeBytes(sketch), plane.EncodeBytes(depths)}
}

// measureOutlineDepth returns the depth at which the mean ink of profiles has fallen from that of the outline to that of the interior.
func measureOutlineDepth(profiles []Profile) int {
	const sizePerMaxDepth, maxExcessShare = 20, 0.3
	maxDepth := profiles[0].layered.size / sizePerMaxDepth
	means, counts := make([]float64, maxDepth), make([]float64, maxDepth)
	for _, profile := range profiles {
		for index, depth := range profile.layered.depths {
			if depth > 0 && int(depth) <= maxDepth {
				means[depth-1] += float64(profile.layered.inks[index])
				counts[depth-1]++
			}
		}
	}
	for index, count := range counts {
		means[index] /= max(count, 1)
	}
	depth := slices.Index(means, slices.Max(means[:maxDepth/2]))
	for low, high := slices.Min(means[depth:]), means[depth]; means[depth]-low > maxExcessShare*(high-low); {
		depth++
	}
	return depth + 1
}

// extractInterior returns the mask of the pixels that are deeper than outlineDepth, and the ink with their mean continued beyond them.
// Both have the given size. The outline would dominate every window near it.
func (s layeredSketch) extractInterior(outlineDepth, size int) (ink, mask plane.Plane) {
	const meanSize, meanSigma = 64, 1
	ink, mask = plane.DecodeBytes(s.inks, s.size)[0], plane.DecodeBytes(s.depths, s.size)[0].SelectAbove((float32(outlineDepth)+0.5)/255)
	ink, mask = ink.MultiplyValues(mask).Resize(size, size), mask.Resize(size, size)
	sums, weights := ink.Resize(meanSize, meanSize).Blur(meanSigma), mask.Resize(meanSize, meanSize).Blur(meanSigma)
	means := sums.CombineValues(weights, func(sum, weight float32) float32 { return sum / (weight + 1e-3) }).Resize(size, size)
	for index, weight := range mask.Values {
		ink.Values[index] += (1 - weight) * means.Values[index]
	}
	return ink, mask
}
