package registration

import (
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// workingSize is the largest resolution at which outlines are compared.
const workingSize = 128

var (
	affineStage = stage{size: 32, sigma: 1.2, stepCount: 15, affineRate: 0.02}
	regionStage = stage{size: 32, sigma: 0.8, stepCount: 30, affineRate: 0.01, gridRate: 0.02, strainPenalty: 4}
	lineStage   = stage{size: 64, sigma: 0.7, stepCount: 20, affineRate: 0.004, gridRate: 0.01, strainPenalty: 12}
	detailStage = stage{size: 128, sigma: 0.7, stepCount: 12, affineRate: 0.001, gridRate: 0.005, strainPenalty: 12}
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

// FindRegion returns the share of each pixel that the garment of sketch covers. It ends in the middle of the outline's stroke.
// The result has at most workingSize pixels on a side.
func FindRegion(sketch plane.Plane) plane.Plane {
	sketch = shrinkToWorkingSize(sketch)
	depths := ComputeHull(sketch).Invert().ComputeDistances()
	middle := locateOutline(sketch, depths)
	return depths.MapValues(func(depth float32) float32 { return plane.Clamp(depth-middle+0.5, 0, 1) })
}

func shrinkToWorkingSize(image plane.Plane) plane.Plane {
	return image.Resize(min(workingSize, image.Width), min(workingSize, image.Width))
}

// locateOutline returns the mean depth in the hull of the ink that exceeds that of the interior.
func locateOutline(sketch, depths plane.Plane) float32 {
	binCount := max(2, sketch.Width/20) // No pen is wider than 5% of the image.
	sums, counts := make([]float32, binCount+1), make([]float32, binCount+1)
	for index, depth := range depths.Values {
		if bin := int(depth + 0.5); bin <= binCount {
			sums[bin] += sketch.Values[index]
			counts[bin]++
		}
	}
	depthSum, excessSum := float32(1e-3), float32(1e-3)
	for bin := 1; bin < binCount; bin++ {
		excess := max(0, sums[bin]/max(1, counts[bin])-sums[binCount]/max(1, counts[binCount]))
		depthSum, excessSum = depthSum+excess*float32(bin), excessSum+excess
	}
	return depthSum / excessSum
}

// Register returns the warp that moves the region source onto the region target.
func Register(source, target plane.Plane) Warp {
	source, target = shrinkToWorkingSize(source), shrinkToWorkingSize(target)
	warp := MatchMoments(source, target)
	affineStage.fitWarp(&warp, source, target)
	regionStage.fitWarp(&warp, source, target)
	lineStage.fitWarp(&warp, plane.ComputeEdges(source), plane.ComputeEdges(target))
	return warp
}

// Refine improves the warp of sketch onto its photo with drawn, a generated sketch of the photo. Unlike the photo's edges,
// drawn has the pen and the choice of lines of sketch, so it also aligns the garment's interior.
func (w *Warp) Refine(sketch, drawn plane.Plane) {
	lineStage.fitWarp(w, sketch, drawn)
	detailStage.fitWarp(w, sketch, drawn)
}

// MatchMoments returns the scaling and translation that give the region source the centroid and the spread of target.
func MatchMoments(source, target plane.Plane) Warp {
	const minDeviation = 0.02 // Below it a region is empty or a single line.
	warp, size := NewIdentity(), source.Width
	for axis := range warp {
		coordinates := plane.Generate(size, size, func(x, y int) float32 {
			return float32(2*[2]int{x, y}[axis]+1)/float32(size) - 1
		})
		sourceMean, sourceDeviation := coordinates.ComputeWeightedMoments(source)
		targetMean, targetDeviation := coordinates.ComputeWeightedMoments(target)
		if min(sourceDeviation, targetDeviation) > minDeviation {
			warp[axis][axis] = sourceDeviation / targetDeviation
			warp[axis][2] = sourceMean - warp[axis][axis]*targetMean
		}
	}
	return warp
}
