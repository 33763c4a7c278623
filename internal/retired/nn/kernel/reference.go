package kernel

import "math"

func multiplyReference(outputs, inputs [][]Vector, weights Matrix, biases []float32, shape Shape) {
	for m, output := range outputs {
		for pixel := range shape.iterateIndices {
			var sum Vector
			if biases != nil {
				sum = Broadcast(biases[m])
			}
			for k, input := range inputs {
				weight := weights.Values[m*weights.OutputStride+k*weights.InputStride]
				for lane, value := range &input[pixel] {
					sum[lane] += weight * value
				}
			}
			output[pixel] = sum
		}
	}
}

func correlateReference(results []Vector, leftStride, rightStride int, lefts, rights [][]Vector, shape Shape) {
	for i, left := range lefts {
		for j, right := range rights {
			var sum Vector
			for pixel := range shape.iterateIndices {
				sum.addProduct(&left[pixel], &right[pixel])
			}
			results[i*leftStride+j*rightStride] = sum
		}
	}
}

func (v *Vector) addProduct(left, right *Vector) {
	for lane := range v {
		v[lane] += left[lane] * right[lane]
	}
}

func applyElementwiseReference(kind elementwiseKind, shape Shape, operands [][]Vector, constants []Vector) (sums [2]Vector) {
	for lane := range LaneCount {
		var laneConstants [7]float32
		for i := range constants {
			laneConstants[i] = constants[i][lane]
		}
		for pixel := range shape.iterateIndices {
			var values [4]*float32
			for i, operand := range operands {
				values[i] = &operand[pixel][lane]
			}
			first, second := computeElement(kind, &values, &laneConstants)
			sums[0][lane] += first
			sums[1][lane] += second
		}
	}
	return sums
}

// computeElement applies a kernel to one lane of one pixel and returns its terms of the two sums. Operands and constants
// are in the order in which the exported functions pass them.
func computeElement(kind elementwiseKind, operands *[4]*float32, constants *[7]float32) (first, second float32) {
	output, input := operands[0], operands[1]
	affine := float32(*input*constants[0]) + constants[1] // The conversion prevents fusion, as in the assembly.
	switch kind {
	case combineKind:
		*output = *input*constants[0] + *operands[2]*constants[1] + constants[2]
	case rampKind:
		*output = min(max(affine, constants[2]), constants[3])
	case productKind:
		*output = *input * *operands[2]
	case momentsKind:
		return *operands[0], *operands[0] * *operands[1]
	case activateKind:
		*output = max(affine, affine*constants[2])
	case activateBackwardKind:
		if affine <= 0 {
			*output *= constants[2]
		}
		return *output, *output * *input
	case adamKind:
		gradient, mean, square := operands[1], operands[2], operands[3]
		*mean = *mean*constants[0] + *gradient*constants[1] + constants[6]
		*square = *square*constants[2] + *gradient**gradient*constants[3] + constants[6]
		*output -= *mean / (computeSquareRoot(*square) + constants[5]) * constants[4]
		*gradient = 0
	}
	return 0, 0
}

func computeSquareRoot(value float32) float32 {
	return float32(math.Sqrt(float64(value)))
}

// visitImagePixels calls visit with each value of plane and the corresponding pixel of its image.
func visitImagePixels[Element any](plane []Vector, images *[LaneCount][]Element, imageRowStride int, shape Shape, visit func(*float32, *Element)) {
	for y := range shape.RowCount {
		for lane, image := range images {
			for x := range shape.ColumnCount {
				visit(&plane[y*shape.RowStride+x][lane], &image[y*imageRowStride+x])
			}
		}
	}
}
