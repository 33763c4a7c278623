package vectorizer

import (
	"image"
	"math"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/curve"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// The filters treat a plane as one vector, in which a row's last pixel precedes the next row's first. Every plane has a blank
// margin, so that has no effect.

// gridScale is the number of grid pixels per sketch pixel along each axis. Lines are traced on the grid.
const gridScale = 3

// allocatePlane returns a plane of undefined values that lives until tape is released. Clearing and collecting the temporary planes
// would be a tenth of the time.
func allocatePlane(tape *nn.Tape, width, height int) plane.Plane {
	return plane.Plane{Width: width, Height: height, Values: tape.NewInput(nn.NewShape(1, height, width, 1)).Values}
}

func clonePlane(source plane.Plane) plane.Plane {
	source.Values = slices.Clone(source.Values)
	return source
}

// applyFunction returns the element-wise function of two planes.
func applyFunction(function kernel.Function, constants kernel.Constants, first, second plane.Plane) plane.Plane {
	result := plane.New(first.Width, first.Height)
	kernel.ApplyFlat(function, constants, result.Values, first.Values, second.Values)
	return result
}

func multiplyPlanes(first, second plane.Plane) plane.Plane {
	return applyFunction(kernel.Multiply, kernel.Constants{}, first, second)
}

func subtractPlanes(first, second plane.Plane) plane.Plane {
	return applyFunction(kernel.Combine, kernel.Constants{1, -1}, first, second)
}

// mixPlanes returns first where weights is 0, and second where it is 1.
func mixPlanes(first, second, weights plane.Plane) plane.Plane {
	result, difference := clonePlane(first), subtractPlanes(second, first)
	kernel.ApplyFlat(kernel.AddProduct, kernel.Constants{}, result.Values, difference.Values, weights.Values)
	return result
}

// reduceNeighbors sets each element of result to the kernel.Minimum or kernel.Maximum of that of center and those of source at
// ±offset from it.
func reduceNeighbors(function kernel.Function, result, center, source []float32, offset int) {
	copy(result[:offset], center)
	kernel.ApplyFlat(function, kernel.Constants{}, result[offset:], center[offset:], source)
	kernel.ApplyFlat(function, kernel.Constants{}, result[:len(result)-offset], result, source[offset:])
}

// reduceDisk returns the kernel.Minimum or kernel.Maximum over an octagon of a positive radius around each pixel.
func reduceDisk(function kernel.Function, source plane.Plane, radius int) plane.Plane {
	tape := nn.AcquireTape()
	defer nn.ReleaseTape(tape)
	current := source.Values
	buffers := [2][]float32{make([]float32, len(current)), allocatePlane(tape, source.Width, source.Height).Values}
	if (radius+radius/2)%2 == 1 { // The last buffer is the result.
		slices.Reverse(buffers[:])
	}
	getBuffer := func() []float32 {
		slices.Reverse(buffers[:])
		return buffers[0]
	}
	for step := range radius {
		rows := getBuffer()
		reduceNeighbors(function, rows, current, current, 1)
		if step%2 == 0 { // Crosses alternate with squares.
			reduceNeighbors(function, rows, rows, current, source.Width)
			current = rows
		} else {
			current = getBuffer()
			reduceNeighbors(function, current, rows, rows, source.Width)
		}
	}
	return plane.Plane{Width: source.Width, Height: source.Height, Values: current}
}

func dilatePlane(source plane.Plane, radius int) plane.Plane {
	return reduceDisk(kernel.Maximum, source, radius)
}

func erodePlane(source plane.Plane, radius int) plane.Plane {
	return reduceDisk(kernel.Minimum, source, radius)
}

// openPlane removes the features that are narrower than a disk of the given radius. Geodesic dilation then restores the corners.
func openPlane(source plane.Plane, radius int) plane.Plane {
	const cornerStepCount = 3
	opened := dilatePlane(erodePlane(source, radius), radius)
	scratch := make([]float32, len(opened.Values))
	for range cornerStepCount {
		reduceNeighbors(kernel.Maximum, scratch, opened.Values, opened.Values, 1)
		reduceNeighbors(kernel.Maximum, scratch, scratch, opened.Values, source.Width)
		kernel.ApplyFlat(kernel.Minimum, kernel.Constants{}, opened.Values, scratch, source.Values)
	}
	return opened
}

// enlargePlane interpolates source with Catmull-Rom splines. The result belongs to tape.
func enlargePlane(tape *nn.Tape, source plane.Plane, scale int) plane.Plane {
	upsampleTransposed := func(source plane.Plane) plane.Plane {
		transposed := allocatePlane(tape, source.Height, source.Width)
		kernel.Transpose(transposed.Values, source.Values, source.Height, source.Width, source.Height)
		result := allocatePlane(tape, transposed.Width, scale*transposed.Height)
		for y := range result.Height {
			center := (float64(y)+0.5)/float64(scale) - 0.5
			first, t := int(math.Floor(center))-1, float32(center-math.Floor(center))
			weights := kernel.Constants{((2-t)*t - 1) * t / 2, ((3*t-5)*t*t + 2) / 2, ((4-3*t)*t + 1) * t / 2, (t - 1) * t * t / 2}
			getRow := func(offset int) []float32 { return transposed.GetRow(min(max(first+offset, 0), transposed.Height-1)) }
			kernel.ApplyFlat(kernel.CombineFour, weights, result.GetRow(y), getRow(0), getRow(1), getRow(2), getRow(3))
		}
		return result
	}
	return upsampleTransposed(upsampleTransposed(source))
}

// enlargeSharply makes each edge steeper by the factor gain, between the tones on its two sides. Even tones stay as they are.
func enlargeSharply(source plane.Plane, scale int, gain float32) plane.Plane {
	tape := nn.AcquireTape()
	defer nn.ReleaseTape(tape)
	enlargeExtrema := func(function kernel.Function) []float32 {
		extrema := plane.New(source.Width, source.Height)
		source.ReduceNeighborhoods(function, extrema.Values)
		return enlargePlane(tape, extrema, scale).Values
	}
	result, low, high := clonePlane(enlargePlane(tape, source, scale)), enlargeExtrema(kernel.Minimum), enlargeExtrema(kernel.Maximum)
	for index, value := range result.Values {
		middle := (low[index] + high[index]) / 2
		result.Values[index] = plane.Clamp(plane.Clamp(middle+gain*(value-middle), low[index], high[index]), 0, 1)
	}
	return result
}

// samplePlane interpolates a plane with the sketch's resolution.
func samplePlane(source plane.Plane, point curve.Point) float64 {
	return float64(source.SampleBilinear(float32(point.X-0.5), float32(point.Y-0.5)))
}

// sampleGrid interpolates a plane with the grid's resolution at a point in sketch pixels.
func sampleGrid(source plane.Plane, point curve.Point) float64 {
	return samplePlane(source, point.Scale(gridScale))
}

// rasterizePlane returns the ink of drawing on a plane of the size of template.
func rasterizePlane(drawing curve.Drawing, template plane.Plane) plane.Plane {
	result := plane.New(template.Width, template.Height)
	kernel.ConvertBytes(result.Values, drawing.Rasterize(image.Pt(result.Width, result.Height)).Pix, 1.0/math.MaxUint8, 0)
	return result
}

// computeQuantile returns the element of the nonempty values with the given fraction of the others below it. It sorts values.
func computeQuantile(values []float64, fraction float64) float64 {
	slices.Sort(values)
	return values[int(fraction*float64(len(values)-1)+0.5)]
}
