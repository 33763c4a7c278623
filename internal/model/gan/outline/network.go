package outline

import (
	_ "embed"
	"encoding/binary"
	"iter"
	"math"
	"sync"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
	"github.com/sketchmix/sketchmix/internal/model/nn"
)

// The detector has an input convolution, BlockCount residual blocks of one convolution each, and an output convolution.
const (
	Width      = 16
	BlockCount = 7
	Slope      = 0.1
)

// encodedWeights holds little-endian float32 values: for each convolution its kernel, in the order [input channel][row]
// [column][output channel], and its biases. The command `go run ./train weights.bin` trains them.
//
//go:embed weights.bin
var encodedWeights []byte

// DecodeWeights returns the embedded weights. The retired models draw with them too.
func DecodeWeights() []float32 {
	values := make([]float32, len(encodedWeights)/4)
	for i := range values {
		values[i] = math.Float32frombits(binary.LittleEndian.Uint32(encodedWeights[4*i:]))
	}
	return values
}

// detector maps a photo's contrast and its absolute value to the signed distance from the outline.
type detector []nn.Layer

func newDetector() detector {
	layers := detector{nn.NewLayer("input", 3, 2, Width)}
	for range BlockCount {
		layers = append(layers, nn.NewLayer("block", 3, Width, Width))
	}
	return append(layers, nn.NewLayer("output", 3, Width, 1))
}

// iterateWeights yields the weights in the order of encodedWeights.
func (d detector) iterateWeights() iter.Seq[*float32] {
	return func(yield func(*float32) bool) {
		for _, layer := range d {
			kernel := layer.Kernel
			inputCount, outputCount, tapCount := kernel.Width, kernel.ChannelCount, kernel.BatchSize*kernel.Height
			for i := range kernel.Values {
				input, tap := i/outputCount/tapCount, i/outputCount%tapCount
				if !yield(&kernel.Values[(tap*inputCount+input)*outputCount+i%outputCount]) {
					return
				}
			}
			for i := range layer.Bias.Values {
				if !yield(&layer.Bias.Values[i]) {
					return
				}
			}
		}
	}
}

var getEmbeddedDetector = sync.OnceValue(func() detector {
	layers, values := newDetector(), DecodeWeights()
	for weight := range layers.iterateWeights() {
		*weight, values = values[0], values[1:]
	}
	return layers
})

func (d detector) computeDistances(tape *nn.Tape, photos ...plane.Plane) *nn.Tensor {
	input := tape.NewInput(nn.NewShape(len(photos), Size, Size, 2))
	for imageIndex, photo := range photos {
		measured, values := measureContrast(photo), input.Values[input.GetOffset(imageIndex, 0, 0):]
		for i, difference := range measured.differences.Values {
			values[2*i], values[2*i+1] = difference/measured.typical, max(difference, -difference)/measured.typical
		}
	}
	applyLayer := func(x *nn.Tensor, index int) *nn.Tensor {
		return tape.Convolve(x, &d[index].Kernel.Tensor, &d[index].Bias.Tensor, 1)
	}
	state := applyLayer(input, 0)
	for block := range BlockCount {
		state = tape.Combine(state, 1, applyLayer(tape.ApplyLeakyReLU(state, Slope), 1+block), 1)
	}
	return applyLayer(tape.ApplyLeakyReLU(state, Slope), 1+BlockCount)
}

func (d detector) estimateDistances(photo plane.Plane) plane.Plane {
	tape := nn.AcquireTape()
	defer nn.ReleaseTape(tape)
	distances := plane.Plane{Width: Size, Height: Size, Values: d.computeDistances(tape, photo).Values}
	return distances.MapValues(func(distance float32) float32 { return plane.Clamp(distance, -MaxDistance, MaxDistance) })
}

// EstimateDistances returns each pixel's distance from the outline in a photo of Size pixels, negative on the garment.
func EstimateDistances(photo plane.Plane) plane.Plane {
	return getEmbeddedDetector().estimateDistances(photo)
}
