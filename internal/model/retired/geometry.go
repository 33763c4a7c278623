package retired

import (
	"slices"
	"sync"

	"github.com/sketchmix/sketchmix/internal/model/gan/outline"
	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// frameUnits is the width and height of an image in the unit of all lengths, whatever its size in pixels.
const frameUnits = outline.Size

// geometry is what the model knows of a photo.
type geometry struct {
	// distance is the signed distance from the outline, and tone the contrast with the backdrop: near 1 on the garment.
	distance, tone plane.Plane
	// toneStrength converts tone to a scale on which 1 is the largest contrast that the backdrop allows.
	toneStrength float32
	// centerX, top and bottom locate the garment.
	centerX, top, bottom float32
}

// getPixelCenter returns the coordinate of the pixel with the given row or column index.
func getPixelCenter(index, size int) float32 {
	return (float32(index) + 0.5) * frameUnits / float32(size)
}

func measureGeometry(photo []uint8, size int) (g geometry) {
	distance := getDetector().estimateDistances(reduceImage(photo, size))
	g.distance = enlargePlane(distance, size)
	g.tone, g.toneStrength = measureContrast(photo, size)

	const fullRowArea = 2 // A row with this many pixels of garment counts as wholly within its height.
	var area, moment, height, heightMoment float32
	mask := applyRamp(distance, 0.5, -0.5)
	for y := range outline.Size {
		var rowArea float32
		for x, coverage := range mask.GetRow(y) {
			rowArea, moment = rowArea+coverage, moment+float32(coverage*getPixelCenter(x, outline.Size))
		}
		share := min(rowArea/fullRowArea, 1)
		area, height, heightMoment = area+rowArea, height+share, heightMoment+float32(share*getPixelCenter(y, outline.Size))
	}
	height = max(height, 1)
	g.centerX, g.top, g.bottom = moment/max(area, 1), heightMoment/height-height/2, heightMoment/height+height/2
	return g
}

// measureContrast returns the photo's difference from its median border pixel, divided by the typical difference with its
// sign, and that typical difference as a fraction of the largest that the backdrop allows.
func measureContrast(photo []uint8, size int) (contrast plane.Plane, strength float32) {
	const minContrast = 0.02
	var border []uint8
	for i := range size {
		border = append(border, photo[i], photo[(size-1)*size+i], photo[i*size], photo[i*size+size-1])
	}
	slices.Sort(border)
	shift := -float32(border[2*size-1]) / 255
	contrast = applyAffine(plane.Generate(size, size, func(x, y int) float32 { return float32(photo[y*size+x]) }), 1.0/255, shift)
	magnitude := applyLeakyReLU(contrast, -1)
	absoluteSum, squareSum := sumMoments(magnitude, magnitude)
	typical := max(squareSum/(absoluteSum+1e-6), minContrast)
	scale, limit := 1/typical, 1+shift
	if _, signedSquareSum := sumMoments(magnitude, contrast); signedSquareSum < 0 {
		scale, limit = -scale, -shift
	}
	return applyAffine(contrast, scale, 0), typical / max(limit, typical)
}

// detector is the network of package outline. input and output hold a layer's weights, followed by its biases.
type detector struct {
	input, output []float32
	blocks        []winogradConvolution
}

var getDetector = sync.OnceValue(func() (d detector) {
	const inputLength, blockWeightCount = (2*tapCount + 1) * outline.Width, tapCount * outline.Width * outline.Width
	values := outline.DecodeWeights()
	d.input, values = values[:inputLength], values[inputLength:]
	for range outline.BlockCount {
		d.blocks = append(d.blocks, newWinogradConvolution(values, values[blockWeightCount:][:outline.Width]))
		values = values[blockWeightCount+outline.Width:]
	}
	d.output = values
	return d
})

func (d detector) estimateDistances(photo []uint8) plane.Plane {
	applyActivation := func(channel plane.Plane) plane.Plane { return applyLeakyReLU(channel, outline.Slope) }
	contrast, _ := measureContrast(photo, outline.Size)
	state := mixPlanes(listTaps(1, contrast, applyLeakyReLU(contrast, -1)), d.input, d.input[len(d.input)-outline.Width:])
	for _, block := range d.blocks {
		for channel, residual := range block.convolvePlanes(plane.MapChannels(state, applyActivation)) {
			state[channel] = addScaled(residual, state[channel], 1)
		}
	}
	distance := mixPlanes(listTaps(1, plane.MapChannels(state, applyActivation)...), d.output, d.output[len(d.output)-1:])[0]
	return clampPlane(distance, -outline.MaxDistance, outline.MaxDistance)
}

// reduceImage area-averages a size×size image to the detector's size.
func reduceImage(pixels []uint8, size int) []uint8 {
	factor := size / outline.Size
	var sums [outline.Size * outline.Size]int
	for index, value := range pixels {
		sums[index/size/factor*outline.Size+index%size/factor] += int(value)
	}
	reduced := make([]uint8, len(sums))
	for index, sum := range sums {
		reduced[index] = uint8((sum + factor*factor/2) / (factor * factor))
	}
	return reduced
}

// enlargePlane interpolates source bilinearly, and extrapolates beyond its outermost pixel centers.
func enlargePlane(source plane.Plane, size int) plane.Plane {
	if size == source.Width {
		return source
	}
	interpolateValue := func(index int, getValue func(int) float32) float32 {
		position := (float32(index)+0.5)*float32(source.Width)/float32(size) - 0.5
		first := min(max(int(position), 0), source.Width-2)
		value := getValue(first)
		return value + float32((position-float32(first))*(getValue(first+1)-value))
	}
	return plane.Generate(size, size, func(x, y int) float32 {
		return interpolateValue(y, func(row int) float32 {
			return interpolateValue(x, func(column int) float32 { return source.GetRow(row)[column] })
		})
	})
}
