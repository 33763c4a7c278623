package kernel

import "unsafe"

type elementwiseKind int

const (
	combineKind elementwiseKind = iota
	rampKind
	productKind
	momentsKind
	activateKind
	activateBackwardKind
	adamKind
	elementwiseKindCount
)

// applyElementwise runs one kernel over the pixels of shape. Operands may be identical but must not otherwise overlap.
func applyElementwise(kind elementwiseKind, shape Shape, operands [][]Vector, constants []Vector) (sums [2]Vector) {
	shape.checkOperands(operands)
	if active == nil {
		return applyElementwiseReference(kind, shape, operands, constants)
	}
	arguments := elementwiseArguments{
		operands: unsafe.Pointer(&operands[0]), constants: unsafe.Pointer(unsafe.SliceData(constants)), sums: unsafe.Pointer(&sums),
		rowCount: shape.RowCount, columnCount: shape.ColumnCount, rowGapBytes: shape.getRowGapBytes(),
	}
	for ; arguments.offsetBytes < vectorBytes; arguments.offsetBytes += active.laneCount * floatBytes {
		callRoutine(active.elementwise[kind], unsafe.Pointer(&arguments))
	}
	return sums
}

// Combine sets output = left·leftScale + right·rightScale + shift.
func Combine(output, left, right []Vector, leftScale, rightScale, shift Vector, shape Shape) {
	applyElementwise(combineKind, shape, [][]Vector{output, left, right}, []Vector{leftScale, rightScale, shift})
}

// Ramp sets output = input·scale + shift, clamped to [low, high].
func Ramp(output, input []Vector, scale, shift Vector, low, high float32, shape Shape) {
	applyElementwise(rampKind, shape, [][]Vector{output, input}, []Vector{scale, shift, Broadcast(low), Broadcast(high)})
}

// SetProduct sets output = left·right.
func SetProduct(output, left, right []Vector, shape Shape) {
	applyElementwise(productKind, shape, [][]Vector{output, left, right}, nil)
}

// SumMoments returns the sums of left and of left·right over the pixels.
func SumMoments(left, right []Vector, shape Shape) (sum, productSum Vector) {
	sums := applyElementwise(momentsKind, shape, [][]Vector{left, right}, nil)
	return sums[0], sums[1]
}

// Activate sets output to the leaky ReLU of input·scale + shift. slope is at most 1 and may be negative.
func Activate(output, input []Vector, scale, shift Vector, slope float32, shape Shape) {
	applyElementwise(activateKind, shape, [][]Vector{output, input}, []Vector{scale, shift, Broadcast(slope)})
}

// ActivateBackward multiplies gradient by slope where input·scale + shift <= 0. It returns the sums of the resulting
// gradient and of gradient·input, which are the gradients of Activate's shift and scale.
func ActivateBackward(gradient, input []Vector, scale, shift Vector, slope float32, shape Shape) (shiftGradient, scaleGradient Vector) {
	sums := applyElementwise(activateBackwardKind, shape, [][]Vector{gradient, input}, []Vector{scale, shift, Broadcast(slope)})
	return sums[0], sums[1]
}

// AdamStep holds the constants of one Adam update, with the bias corrections folded into StepSize and Epsilon.
type AdamStep struct {
	MeanDecay, SquareDecay, StepSize, Epsilon float32
}

// momentFloor is added to both moments in each step, so that under a zero gradient they do not decay into denormal
// numbers, which take over 100 cycles per operation on many processors.
const momentFloor = 1e-30

// UpdateAdam updates the moments means and squares, subtracts StepSize·mean/(sqrt(square) + Epsilon) from values and
// zeroes gradients.
func UpdateAdam(values, gradients, means, squares []Vector, step AdamStep) {
	applyElementwise(adamKind, NewFlatShape(len(values)), [][]Vector{values, gradients, means, squares}, []Vector{
		Broadcast(step.MeanDecay), Broadcast(1 - step.MeanDecay), Broadcast(step.SquareDecay), Broadcast(1 - step.SquareDecay),
		Broadcast(step.StepSize), Broadcast(step.Epsilon), Broadcast(momentFloor),
	})
}
