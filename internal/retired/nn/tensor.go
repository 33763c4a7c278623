// Package nn provides the layers of small convolutional networks, with explicit backward passes, and the Adam optimizer.
//
// A network processes BatchSize images at once. A Vector holds one value per image, a Plane one Vector per pixel, and a
// Tensor one Plane per channel. Callers own all tensors, so a training step allocates nothing. Destinations come first in
// parameter lists. Backward methods add to the gradients of parameters, and Adam.Step zeroes them.
//
// No type in this package is safe for concurrent use.
package nn

import (
	"fmt"
	"math"

	"github.com/sketchmix/sketchmix/internal/retired/nn/kernel"
)

// BatchSize is the number of images that a layer processes at once.
const BatchSize = kernel.LaneCount

// Vector holds one value for each image of a batch.
type Vector = kernel.Vector

// Broadcast returns a vector with value for every image.
func Broadcast(value float32) Vector { return kernel.Broadcast(value) }

// Plane is a reference to one channel of a batch of square images. Its Set methods accept the receiver as an operand.
type Plane struct {
	size int
	// padded holds the pixels inside a border of zeros. Adjacent rows share one border vector.
	padded []Vector
}

// Tensor is a list of channels of one size. Slicing and appending select and concatenate channels without a copy.
type Tensor []Plane

// NewTensor returns channelCount zeroed planes of size×size pixels. size must be a multiple of 4.
func NewTensor(channelCount, size int) Tensor {
	if size < 4 || size%4 != 0 {
		panic(fmt.Sprintf("nn: size is %d, expected a positive multiple of 4", size))
	}
	length := (size+2)*(size+1) + 1 // An odd length maps the same pixel of different planes to different cache sets.
	memory, tensor := make([]Vector, channelCount*length), make(Tensor, channelCount)
	for channel := range tensor {
		tensor[channel] = Plane{size: size, padded: memory[channel*length:][:length:length]}
	}
	return tensor
}

// NewPlane returns a zeroed plane of size×size pixels. size must be a multiple of 4.
func NewPlane(size int) Plane { return NewTensor(1, size)[0] }

// Clear sets every value to 0.
func (t Tensor) Clear() {
	for _, plane := range t {
		plane.Clear()
	}
}

// appendPixels appends the pixels of each plane, as kernel operands.
func (t Tensor) appendPixels(operands [][]Vector) [][]Vector {
	for _, plane := range t {
		operands = append(operands, plane.getPixels())
	}
	return operands
}

// GetSize returns the width and height in pixels.
func (p Plane) GetSize() int { return p.size }

// GetRow returns the pixels of row y, for reading and writing.
func (p Plane) GetRow(y int) []Vector {
	return p.getPixels()[y*(p.size+1):][:p.size:p.size]
}

func (p Plane) getShape() kernel.Shape {
	return kernel.Shape{RowCount: p.size, ColumnCount: p.size, RowStride: p.size + 1}
}

func (p Plane) getPixels() []Vector { return p.padded[p.size+2:] }

// getTap returns the pixels shifted by the offset of a tap of a 3×3 filter, in row-major order.
func (p Plane) getTap(tap int) []Vector { return p.padded[tap/3*(p.size+1)+tap%3:] }

// Clear sets every value to 0.
func (p Plane) Clear() { clear(p.padded) }

// Set copies source.
func (p Plane) Set(source Plane) { copy(p.padded, source.padded) }

// SetImages sets each image of the batch to its row-major pixels, divided by 255.
func (p Plane) SetImages(images *[BatchSize][]uint8) {
	kernel.Gather(p.getPixels(), images, p.size, 1.0/255, p.getShape())
}

// Crops selects a square of a row-major array for each image: pixel (y, x) is Values[image][y*RowStride + x].
// The squares of different images may overlap.
type Crops struct {
	Values    [BatchSize][]float32
	RowStride int
}

// SetCrops sets each image of the batch to its crop, times scale.
func (p Plane) SetCrops(crops *Crops, scale float32) {
	kernel.Gather(p.getPixels(), &crops.Values, crops.RowStride, scale, p.getShape())
}

// AddToCrops adds each image of the batch, times scale, to its crop. It is the backward pass of SetCrops.
func (p Plane) AddToCrops(crops *Crops, scale float32) {
	kernel.ScatterAdd(&crops.Values, p.getPixels(), crops.RowStride, scale, p.getShape())
}

// ReadImage writes one image of the batch to pixels, clamped to [0, 1] and scaled to [0, 255].
func (p Plane) ReadImage(pixels []uint8, image int) {
	for y := range p.size {
		row := p.GetRow(y)
		for x := range row {
			pixels[y*p.size+x] = uint8(min(max(row[x][image], 0), 1)*255 + 0.5)
		}
	}
}

// SetAffine sets p = source·scale + shift, with a scale and a shift per image.
func (p Plane) SetAffine(source Plane, scale, shift Vector) {
	kernel.Ramp(p.getPixels(), source.getPixels(), scale, shift, -math.MaxFloat32, math.MaxFloat32, p.getShape())
}

// SetRamp sets p to 0 where source equals zeroAt, to 1 where it equals oneAt, linear between them and constant beyond.
func (p Plane) SetRamp(source Plane, zeroAt, oneAt float32) {
	scale := 1 / (oneAt - zeroAt)
	kernel.Ramp(p.getPixels(), source.getPixels(), Broadcast(scale), Broadcast(-zeroAt*scale), 0, 1, p.getShape())
}

// SetWeightedSum sets p = left·leftWeight + right·rightWeight.
func (p Plane) SetWeightedSum(left Plane, leftWeight float32, right Plane, rightWeight float32) {
	kernel.Combine(p.getPixels(), left.getPixels(), right.getPixels(), Broadcast(leftWeight), Broadcast(rightWeight), Vector{}, p.getShape())
}

// SetProduct sets p = left·right, pixel by pixel.
func (p Plane) SetProduct(left, right Plane) {
	kernel.SetProduct(p.getPixels(), left.getPixels(), right.getPixels(), p.getShape())
}

// SetFiltered sets p to source under a row-major 3×3 filter with zero padding. source must not be p.
func (p Plane) SetFiltered(source Plane, filter *[TapCount]float32) {
	var taps [TapCount][]Vector
	for tap := range taps {
		taps[tap] = source.getTap(tap)
	}
	kernel.Multiply([][]Vector{p.getPixels()}, taps[:], kernel.Matrix{Values: filter[:], InputStride: 1}, nil, p.getShape())
}

// SumMoments returns, per image, the sums of p and of p·other over the pixels.
func (p Plane) SumMoments(other Plane) (sum, productSum Vector) {
	return kernel.SumMoments(p.getPixels(), other.getPixels(), p.getShape())
}
