// Package nn trains small convolutional networks on one CPU thread.
//
// A network is a function that calls the methods of a Tape, which computes each result at once and records how to
// differentiate it. One training step is:
//
//	tape.Reset()
//	output := tape.ApplyLayer(tape.ApplyActivatedLayer(input, first, 2, 0.2), second, 1)
//	tape.AddSquaredError(output, target, 1)
//	tape.Backpropagate()
//	optimizer.ApplyStep(1)
//
// After the first step, steps of the same shapes allocate nothing. Tensors are dense, with the channels innermost. A
// convolution has its output channels in the vector lanes, so it is efficient at any batch size and stride if their number
// is a multiple of 16; other numbers cost as much as the next multiple. Mismatched shapes are programming errors and panic.
package nn

import (
	"fmt"
	"slices"

	"github.com/sketchmix/sketchmix/internal/model/nn/kernel"
)

// Shape is the size of a batch of images. A convolution kernel uses the four axes for its rows, columns, input channels
// and output channels.
type Shape struct{ BatchSize, Height, Width, ChannelCount int }

// NewShape returns the shape with the given axes.
func NewShape(batchSize, height, width, channelCount int) Shape {
	return Shape{batchSize, height, width, channelCount}
}

// CountPixels returns the number of pixels in the batch.
func (s Shape) CountPixels() int { return s.BatchSize * s.Height * s.Width }

// CountValues returns the number of floats in the batch.
func (s Shape) CountValues() int { return s.CountPixels() * s.ChannelCount }

// WithChannels returns s with another channel count.
func (s Shape) WithChannels(channelCount int) Shape {
	s.ChannelCount = channelCount
	return s
}

// GetOffset returns the index of channel 0 of a pixel.
func (s Shape) GetOffset(imageIndex, y, x int) int {
	return ((imageIndex*s.Height+y)*s.Width + x) * s.ChannelCount
}

// Tensor is a batch of images, or a parameter. One that a Tape returned is valid until that tape's next Reset.
type Tensor struct {
	Shape
	Values []float32

	needsGradients bool
	gradients      []float32 // Nil until something contributes to them.
	// A parameter's gradients outlive a tape's Reset, so it has its own buffer for them once it is trained.
	isParameter    bool
	gradientBuffer []float32
}

// NewConstant returns a tensor that shares values and receives no gradients. It belongs to no tape.
func NewConstant(shape Shape, values []float32) *Tensor {
	return &Tensor{Shape: shape, Values: values[:shape.CountValues()]}
}

// Clone returns a constant with a copy of the values of x. It belongs to no tape.
func (x *Tensor) Clone() *Tensor { return NewConstant(x.Shape, slices.Clone(x.Values)) }

// NewFloats returns zeros that start at a cache line, where vector loads are fastest.
func NewFloats(count int) []float32 {
	// The size class of a multiple of 64 bytes is such a multiple too.
	return make([]float32, roundUpToLanes(count))[:count:count]
}

func roundUp(count, multiple int) int { return (count + multiple - 1) / multiple * multiple }

func roundUpToLanes(count int) int { return roundUp(count, kernel.LaneCount) }

func checkShape(name string, actual, expected Shape) {
	if actual != expected {
		panic(fmt.Sprintf("nn: %s has shape %v, expected %v", name, actual, expected))
	}
}
