package groups

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/gan/registration"
)

const (
	// maxDescriptorSize is the largest resolution at which a sketch is described.
	maxDescriptorSize = 128
	// depthBinCount is the number of one-pixel bands, from the edge of the drawing inwards, that describe its outline.
	depthBinCount = 4
)

// descriptor describes the pen and the texture of a sketch, and as little of its garment as possible. Each feature is scaled
// so that a difference of 1 is plain to see.
type descriptor [depthBinCount + 4]float64

// describeSketch averages over the shifts by one pixel if it reduces sketch. A reduced line of 2 pixels is black or gray, depending on its
// position, which would split a hatch of an even period into two groups.
func describeSketch(sketch plane.Plane) descriptor {
	size := min(maxDescriptorSize, sketch.Width)
	reduced := sketch.Resize(size, size)
	hull := registration.ComputeHull(reduced)
	depths := hull.Invert().ComputeDistances()
	features := describeReduced(reduced, hull, depths)
	if size == sketch.Width {
		return features
	}
	shifts := cluster{features}
	for _, offset := range []int{1, sketch.Width, sketch.Width + 1} {
		shifted := plane.New(sketch.Width, sketch.Height)
		copy(shifted.Values, sketch.Values[offset:])
		shifts = append(shifts, describeReduced(shifted.Resize(size, size), hull, depths))
	}
	mean := shifts.computeMean()
	copy(mean[:depthBinCount], features[:]) // The outline's bands need the position for which depths was computed.
	return mean
}

// describeReduced takes each pixel's depth in the hull of sketch.
func describeReduced(sketch, hull, depths plane.Plane) (features descriptor) {
	size := sketch.Width
	// The last bin is the interior.
	var sums, counts [depthBinCount + 1]float64
	var inkSum, squareSum, coveredCount float64
	for index, value := range sketch.Values {
		if depth := depths.Values[index]; depth > 0 {
			ink, bin := float64(value), min(int(depth)-1, depthBinCount)
			sums[bin], counts[bin] = sums[bin]+ink, counts[bin]+1
			inkSum, squareSum, coveredCount = inkSum+ink, squareSum+ink*ink, coveredCount+min(1, 10*ink)
		}
	}
	area := float64(hull.ComputeMean())*float64(size*size) + 1
	for bin := range sums {
		// A narrow garment has almost no interior, so each bin also gets size pixels of the sketch's mean.
		features[bin] = 2.5 * (sums[bin] + float64(size)*inkSum/area) / (counts[bin] + float64(size))
	}
	edgeSum := float64(plane.ComputeEdges(sketch).ComputeMean()) * float64(size*size)
	features[depthBinCount+1] = 4 * squareSum / (inkSum + 1e-3)        // darkness of the ink
	features[depthBinCount+2] = math.Log((inkSum + 1) / (edgeSum + 1)) // width of the strokes
	features[depthBinCount+3] = 1.5 * coveredCount / area
	return features
}

func (d descriptor) computeDifference(other descriptor) descriptor {
	for index := range d {
		d[index] -= other[index]
	}
	return d
}

func (d descriptor) computeDot(other descriptor) (sum float64) {
	for index := range d {
		sum += d[index] * other[index]
	}
	return sum
}

func (d descriptor) computeDistance(other descriptor) float64 {
	difference := d.computeDifference(other)
	return math.Sqrt(difference.computeDot(difference))
}
