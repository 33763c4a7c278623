package retired

import (
	"math"

	"github.com/sketchmix/sketchmix/internal/model/gan/plane"
)

// tapCount is the number of weights in a 3×3 filter.
const tapCount = 9

// multiplyAdd returns left·right + addend without rounding the product.
func multiplyAdd(left, right, addend float32) float32 {
	return float32(math.FMA(float64(left), float64(right), float64(addend)))
}

func applyAffine(source plane.Plane, scale, shift float32) plane.Plane {
	return source.MapValues(func(value float32) float32 { return float32(value*scale) + shift })
}

func clampPlane(source plane.Plane, low, high float32) plane.Plane {
	return source.MapValues(func(value float32) float32 { return plane.Clamp(value, low, high) })
}

// applyRamp returns 0 where source equals zeroAt and 1 where it equals oneAt, linear between them and constant beyond.
func applyRamp(source plane.Plane, zeroAt, oneAt float32) plane.Plane {
	scale := 1 / (oneAt - zeroAt)
	return clampPlane(applyAffine(source, scale, float32(-zeroAt*scale)), 0, 1)
}

// applyLeakyReLU gives the absolute value for a slope of -1.
func applyLeakyReLU(source plane.Plane, slope float32) plane.Plane {
	return source.MapValues(func(value float32) float32 { return max(value, value*slope) })
}

func addScaled(left, right plane.Plane, rightWeight float32) plane.Plane {
	return left.CombineValues(right, func(first, second float32) float32 { return multiplyAdd(second, rightWeight, first) })
}

// sumMoments returns the sums of left and of left·right.
func sumMoments(left, right plane.Plane) (sum, productSum float32) {
	const accumulatorCount = 4
	for first := range accumulatorCount {
		var partialSum, partialProductSum float32
		for i := first; i < len(left.Values); i += accumulatorCount {
			partialSum, partialProductSum = partialSum+left.Values[i], multiplyAdd(left.Values[i], right.Values[i], partialProductSum)
		}
		sum, productSum = sum+partialSum, productSum+partialProductSum
	}
	return sum, productSum
}

func getPixelOrZero(source plane.Plane, x, y int) float32 {
	if x < 0 || y < 0 || x >= source.Width || y >= source.Height {
		return 0
	}
	return source.Values[y*source.Width+x]
}

// listTaps returns each channel as read at the offsets of a row-major 3×3 grid, spacing pixels apart.
func listTaps(spacing int, channels ...plane.Plane) (taps []plane.Plane) {
	for _, channel := range channels {
		for tap := range tapCount {
			offsetX, offsetY := (tap%3-1)*spacing, (tap/3-1)*spacing
			taps = append(taps, plane.Generate(channel.Width, channel.Height, func(x, y int) float32 {
				return getPixelOrZero(channel, x+offsetX, y+offsetY)
			}))
		}
	}
	return taps
}

// mixPlanes returns one weighted sum of inputs per bias. weights has the shape [input][output].
func mixPlanes(inputs []plane.Plane, weights, biases []float32) (outputs []plane.Plane) {
	for output, bias := range biases {
		sum := plane.Generate(inputs[0].Width, inputs[0].Height, func(int, int) float32 { return bias })
		for index, input := range inputs {
			weight := weights[index*len(biases)+output]
			for i, value := range input.Values {
				sum.Values[i] = multiplyAdd(value, weight, sum.Values[i])
			}
		}
		outputs = append(outputs, sum)
	}
	return outputs
}

func applyFilter(source plane.Plane, filter []float32) plane.Plane {
	return mixPlanes(listTaps(1, source), filter, []float32{0})[0]
}
