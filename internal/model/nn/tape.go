package nn

import "slices"

// arenaChunkSize is 1 MiB of floats, which holds a whole step of the smallest networks.
const arenaChunkSize = 1 << 18

// arena hands out uninitialized floats, and reuses them after its position is set back.
type arena struct {
	chunks [][]float32
	arenaPosition
	// maxUsedCount is the largest usedCount so far.
	maxUsedCount int
}

// usedCount is the offset that the position would have in a single chunk.
type arenaPosition struct{ chunkIndex, offset, usedCount int }

func (a *arena) allocateValues(count int) []float32 {
	a.usedCount += roundUpToLanes(count)
	a.maxUsedCount = max(a.maxUsedCount, a.usedCount)
	for ; ; a.chunkIndex, a.offset = a.chunkIndex+1, 0 {
		if a.chunkIndex == len(a.chunks) {
			a.chunks = append(a.chunks, nil)
		}
		if a.offset == 0 && len(a.chunks[a.chunkIndex]) < count {
			a.chunks[a.chunkIndex] = NewFloats(max(count, arenaChunkSize))
		}
		if start := a.offset; start+count <= len(a.chunks[a.chunkIndex]) {
			a.offset += roundUpToLanes(count)
			return a.chunks[a.chunkIndex][start : start+count : start+count]
		}
	}
}

func (a *arena) allocateZeros(count int) []float32 {
	values := a.allocateValues(count)
	clear(values)
	return values
}

// restorePosition frees everything that was allocated after position.
func (a *arena) restorePosition(position arenaPosition) { a.arenaPosition = position }

// freeValues frees everything, and merges the chunks if they waste memory. Otherwise each would grow to its largest tensor of any
// network that uses the tape. A merge costs a page fault for every 4 KB.
func (a *arena) freeValues() {
	capacity := 0
	for _, chunk := range a.chunks {
		capacity += len(chunk)
	}
	if a.restorePosition(arenaPosition{}); len(a.chunks) > 1 && capacity > a.maxUsedCount+a.maxUsedCount/4 {
		a.chunks = [][]float32{NewFloats(a.maxUsedCount)}
	}
}

// operation is one recorded call. It is a struct instead of a closure so that recording allocates nothing.
type operation struct {
	backpropagate func(*Tape, *operation)
	output        *Tensor
	inputs        [3]*Tensor
	scalars       [2]float32
	integers      [3]int
	seed          uint64
	saved         []float32
	convolution   *convolutionPlan
	gains         *Tensor
	custom        func()
}

// Tape computes tensors and their gradients. The zero value is ready to use. It is not safe for concurrent use. It keeps
// its memory and the tables of each convolution shape, so it should be reused.
type Tape struct {
	// FLOPCount is the number of floating-point operations in the convolutions so far, without those on padded channels.
	// Winograd's algorithm has avoided SavedFLOPCount of them.
	FLOPCount, SavedFLOPCount int64
	// AllowsApproximation lets convolutions use Winograd's algorithm, or round their operands to bfloat16 where that is faster.
	// Sums and stored values stay float32. Set it for training, but not for results that must be equal on every machine.
	AllowsApproximation bool

	arena
	tensors       []*Tensor
	tensorCount   int
	operations    []operation
	freeGradients [][]float32
	isInference   bool
	convolutions  map[convolutionGeometry]*convolutionPlan
}

// Reset starts a training step. It invalidates every tensor of the tape.
func (t *Tape) Reset() {
	t.freeValues()
	t.freeGradients = t.freeGradients[:0]
	t.tensorCount, t.operations, t.isInference = 0, t.operations[:0], false
}

// ResetForInference is Reset for a pass that needs no gradients.
func (t *Tape) ResetForInference() {
	t.Reset()
	t.isInference = true
}

// WrapValues returns a constant that shares values. WrapValues(x.Shape, x.Values) detaches x from its gradients.
func (t *Tape) WrapValues(shape Shape, values []float32) *Tensor {
	if t.tensorCount == len(t.tensors) {
		t.tensors = append(t.tensors, new(Tensor))
	}
	tensor := t.tensors[t.tensorCount]
	t.tensorCount++
	*tensor = Tensor{Shape: shape, Values: values[:shape.CountValues()]}
	return tensor
}

// NewInput returns a constant whose values are undefined until the caller sets all of them.
func (t *Tape) NewInput(shape Shape) *Tensor {
	return t.WrapValues(shape, t.allocateValues(shape.CountValues()))
}

// NewVariable is NewInput for a tensor that receives gradients.
func (t *Tape) NewVariable(shape Shape) *Tensor {
	tensor := t.NewInput(shape)
	tensor.needsGradients = true
	return tensor
}

// GetGradients returns the gradients of the loss with respect to x, or nil if x is a constant. They start at zero. Adding
// to them before Backpropagate adds a term to the loss.
func (t *Tape) GetGradients(x *Tensor) []float32 {
	if x == nil || !x.needsGradients {
		return nil
	}
	if t.prepareGradients(x) {
		clear(x.gradients)
	}
	return x.gradients
}

// prepareGradients gives x gradients if it has none, and reports whether it did. The caller must then set all of them.
// It prefers the buffer that was freed last, which is still in the cache.
func (t *Tape) prepareGradients(x *Tensor) bool {
	if x.gradients != nil {
		return false
	}
	if x.isParameter {
		if x.gradientBuffer == nil {
			x.gradientBuffer = NewFloats(len(x.Values))
		}
		x.gradients = x.gradientBuffer
		return true
	}
	for i, free := range slices.Backward(t.freeGradients) {
		if len(free) == len(x.Values) {
			x.gradients, t.freeGradients = free, slices.Delete(t.freeGradients, i, i+1)
			return true
		}
	}
	x.gradients = t.allocateValues(len(x.Values))
	return true
}

// newGradientTerm returns a tensor like x whose gradients the caller sets, and then moves to x.
func (t *Tape) newGradientTerm(x *Tensor) *Tensor {
	term := t.WrapValues(x.Shape, x.Values)
	t.prepareGradients(term)
	return term
}

// addGradients adds scale*values to the gradients of x.
func (t *Tape) addGradients(x *Tensor, values []float32, scale float32) {
	switch {
	case x == nil || !x.needsGradients:
	case t.prepareGradients(x):
		scaleValues(x.gradients, values, scale)
	default:
		AddScaledValues(x.gradients, values, scale)
	}
}

// moveGradients is addGradients for the last use of source's gradients, whose buffer x may take over.
func (t *Tape) moveGradients(x, source *Tensor, scale float32) {
	if !x.needsGradients || x.gradients != nil || x.isParameter {
		t.addGradients(x, source.gradients, scale)
		return
	}
	if x.gradients, source.gradients = source.gradients, nil; scale != 1 {
		scaleValues(x.gradients, x.gradients, scale)
	}
}

// recordOperation stores call if one of its inputs needs gradients, and returns its output.
func (t *Tape) recordOperation(call operation) *Tensor {
	for _, input := range call.inputs {
		if input != nil && input.needsGradients && !t.isInference {
			call.output.needsGradients = true
			t.operations = append(t.operations, call)
			break
		}
	}
	return call.output
}

// RecordCustom declares that the caller computed output from at most three inputs, and returns output. backpropagate must
// add to the gradients of the inputs, given those of output.
func (t *Tape) RecordCustom(output *Tensor, backpropagate func(), inputs ...*Tensor) *Tensor {
	call := operation{output: output, custom: backpropagate, backpropagate: func(_ *Tape, call *operation) { call.custom() }}
	copy(call.inputs[:len(inputs)], inputs)
	return t.recordOperation(call)
}

// Backpropagate adds the gradients of all losses since Reset to the parameters and variables, and forgets the recorded
// operations and the gradients of their outputs. Values stay valid.
func (t *Tape) Backpropagate() {
	for i := len(t.operations) - 1; i >= 0; i-- {
		if call := &t.operations[i]; call.output.gradients != nil {
			call.backpropagate(t, call)
			if call.output.gradients != nil {
				t.freeGradients, call.output.gradients = append(t.freeGradients, call.output.gradients), nil
			}
		}
	}
	t.operations = t.operations[:0]
}
