package registration

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/gan/plane"
)

// workingSize is the largest resolution at which outlines are compared.
const workingSize = 64

var (
	affineStage = stage{size: 32, sigma: 1.2, stepCount: 15, affineRate: 0.02}
	regionStage = stage{size: 32, sigma: 0.8, stepCount: 30, affineRate: 0.01, gridRate: 0.02, strainPenalty: 2}
	lineStage   = stage{size: 64, sigma: 1, stepCount: 20, affineRate: 0.004, gridRate: 0.01, strainPenalty: 4.8}
	detailStage = stage{size: 128, sigma: 1, stepCount: 12, affineRate: 0.001, gridRate: 0.005, strainPenalty: 4.8}
)

// ComputeHull returns the mask of the region that sketch encloses. It tolerates gaps in the outline.
func ComputeHull(sketch plane.Plane) plane.Plane {
	// Gaps of up to 6% of the image are closed. Behind a larger gap, a pixel still needs ink on all four sides.
	size, radius := sketch.Width, max(1, 0.03*float32(sketch.Width))
	ink := sketch.SelectAbove(0.2 * slices.Max(sketch.Values)).Dilate(radius)
	left, top := slices.Repeat([]int{size}, size), slices.Repeat([]int{size}, size)
	right, bottom := make([]int, size), make([]int, size)
	for y := range size {
		for x, value := range ink.GetRow(y) {
			if value > 0 {
				left[y], right[y], top[x], bottom[x] = min(left[y], x), x, min(top[x], y), y
			}
		}
	}
	hull := plane.Generate(size, size, func(x, y int) float32 {
		return plane.ConvertBool(left[y] <= x && x <= right[y] && top[x] <= y && y <= bottom[x])
	})
	return hull.Erode(radius).KeepLargeComponents(0.15) // Smaller components are notes and signatures.
}

// Register returns the warp of a photo onto sketch. mask is the photo's garment, and channels are the photo's planes.
func Register(mask plane.Plane, channels []plane.Plane, sketch plane.Plane) Warp {
	size := min(workingSize, sketch.Width)
	mask, sketch = mask.Resize(size, size), sketch.Resize(size, size)
	hull := ComputeHull(sketch)
	warp := matchMoments(mask, hull)
	affineStage.fitWarp(&warp, mask, hull)
	regionStage.fitWarp(&warp, mask, hull)
	edges := plane.ComputeEdges(plane.MapChannels(channels, func(channel plane.Plane) plane.Plane {
		return channel.Resize(size, size)
	})...)
	lineStage.fitWarp(&warp, overlayOutline(mask, edges.MultiplyValues(mask)), overlayOutline(hull, sketch))
	return warp
}

// Refine improves w with drawn, a generated sketch in the frame of the photo. Unlike the photo's edges, drawn has the pen and
// the choice of lines of sketch, so it also aligns the garment's interior.
func (w *Warp) Refine(drawn, sketch plane.Plane) {
	lineStage.fitWarp(w, drawn, sketch)
	detailStage.fitWarp(w, drawn, sketch)
}

// overlayOutline returns the outline of region at strength 1 over lines at strength 0.7.
func overlayOutline(region, lines plane.Plane) plane.Plane {
	outline := plane.ComputeEdges(region.Blur(0.7))
	outlineScale, lineScale := 1/(slices.Max(outline.Values)+1e-6), 0.7/(slices.Max(lines.Values)+1e-6)
	return outline.CombineValues(lines, func(edge, line float32) float32 { return max(edge*outlineScale, line*lineScale) })
}

// matchMoments returns the scaling and translation that give the region source the centroid and the spread of target.
func matchMoments(source, target plane.Plane) Warp {
	const minDeviation = 0.02 // Below it a region is empty or a single line.
	warp, size := NewIdentity(), source.Width
	for axis := range warp {
		coordinates := plane.Generate(size, size, func(x, y int) float32 { return float32(2*[2]int{x, y}[axis]+1)/float32(size) - 1 })
		sourceMean, sourceDeviation := coordinates.ComputeWeightedMoments(source)
		targetMean, targetDeviation := coordinates.ComputeWeightedMoments(target)
		if min(sourceDeviation, targetDeviation) > minDeviation {
			warp[axis][axis] = sourceDeviation / targetDeviation
			warp[axis][2] = sourceMean - warp[axis][axis]*targetMean
		}
	}
	return warp
}
