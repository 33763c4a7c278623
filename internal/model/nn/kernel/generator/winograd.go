package main

import (
	"math"
	"slices"
)

// spectrumSize is the side of a tile in the Winograd domain.
const spectrumSize = 6

var transformArguments = argumentsType{
	name:     "transformArguments",
	pointers: []string{"spectra", "pixels", "offsets", "factors", "zeros", "scratch", "biases", "addends", "constants"},
	integers: []string{"planeBytes", "tileCount", "vectorCount"},
}

// transformFactors are the factors other than ±1 in tileTransforms. The routines read them from a table.
var transformFactors = [...]float32{2, 4, 8, 1.0 / 4, 1.0 / 6, -1.0 / 6, 1.0 / 12, 1.0 / 24}

// summand is factor times the value with an index. The inputs of a transform come first, and each of its sums adds a value.
type summand struct {
	factor float32
	index  int
}

// tileTransform defines the kernel.Transform of the same name along one axis, with its common subexpressions.
type tileTransform struct {
	name       string
	inputCount int
	sums       [][]summand
	outputs    []int
}

var tileTransforms = []tileTransform{
	{"InputTransform", 6, [][]summand{
		{{1, 4}, {-1, 2}}, {{1, 4}, {-4, 2}}, {{1, 0}, {-1, 2}}, {{1, 6}, {4, 8}}, // 6 to 9
		{{1, 3}, {-1, 1}}, {{1, 5}, {-1, 3}, {-4, 10}}, {{1, 3}, {-4, 1}}, // 10 to 12
		{{1, 7}, {1, 12}}, {{1, 7}, {-1, 12}}, {{1, 6}, {2, 10}}, {{1, 6}, {-2, 10}},
	}, []int{9, 13, 14, 15, 16, 11}},
	{"TileTransform", 4, [][]summand{
		{{1, 0}, {1, 2}}, {{1, 0}, {4, 2}}, {{1, 1}, {1, 3}}, {{1, 1}, {4, 3}}, // 4 to 7
		{{1, 4}, {1, 6}}, {{1, 4}, {-1, 6}}, {{1, 5}, {2, 7}}, {{1, 5}, {-2, 7}},
	}, []int{0, 8, 9, 10, 11, 3}},
	{"WeightTransform", 3, [][]summand{
		{{1, 0}, {1, 2}}, {{-1.0 / 6, 3}}, {{1.0 / 4, 0}}, {{1, 5}, {1, 2}}, {{1.0 / 6, 6}}, // 3 to 7
		{{1, 4}, {-1.0 / 6, 1}}, {{1, 4}, {1.0 / 6, 1}}, {{1, 7}, {1.0 / 12, 1}}, {{1, 7}, {-1.0 / 12, 1}},
	}, []int{5, 8, 9, 10, 11, 2}},
	{"OutputTransform", 6, [][]summand{
		{{1, 1}, {1, 2}}, {{1, 1}, {-1, 2}}, {{1, 3}, {1, 4}}, {{1, 3}, {-1, 4}}, // 6 to 9
		{{1, 0}, {1, 6}, {1, 8}}, {{1, 5}, {1, 7}, {8, 9}}, {{1, 7}, {2, 9}}, {{1, 6}, {4, 8}},
	}, []int{10, 12, 13, 11}},
	{"WeightGradientTransform", 6, [][]summand{
		{{1, 1}, {1, 2}}, {{1, 2}, {-1, 1}}, {{1, 3}, {1, 4}}, {{1, 3}, {-1, 4}}, // 6 to 9
		{{1.0 / 4, 0}, {-1.0 / 6, 6}, {1.0 / 24, 8}}, {{1.0 / 6, 7}, {1.0 / 12, 9}}, {{1, 5}, {1.0 / 6, 8}, {-1.0 / 6, 6}},
	}, []int{10, 11, 12}},
}

// getMultiplier returns the constant for the summand at position in its sum. Only the first cannot be subtracted.
func (s summand) getMultiplier(position int) float32 {
	if position == 0 {
		return s.factor
	}
	return float32(math.Abs(float64(s.factor)))
}

// transformEmitter emits one tileTransform.
type transformEmitter struct {
	*routine
	tileTransform
	factors map[float32]vector
	scratch register
}

func (t tileTransform) emitRoutine(r *routine) {
	e := transformEmitter{r, t, map[float32]vector{}, r.loadArgument("scratch")}
	offset := r.loadArgument("factors")
	for _, sum := range t.sums {
		for position, term := range sum {
			factor := term.getMultiplier(position)
			if _, isLoaded := e.factors[factor]; !isLoaded && factor != 1 {
				e.factors[factor] = r.allocateVector()
				r.emitBroadcast(e.factors[factor], address{base: offset, displacement: 4 * slices.Index(transformFactors[:], factor)})
			}
		}
	}
	spectra, planeBytes, offsets := r.loadArgument("spectra"), r.loadArgument("planeBytes"), r.loadArgument("offsets")
	pixels, plane := r.allocateRegister(), r.allocateRegister()
	// The pointers that advance with the channels, and the names of their arguments.
	pointers, names, side := []register{pixels}, []string{"pixels"}, t.inputCount
	load := func(value vector, _ int) {
		r.emitLoad(value, address{base: plane})
		r.addRegister(plane, planeBytes)
	}
	store := func(value vector, _ int) {
		r.emitStore(address{base: plane}, value)
		r.addRegister(plane, planeBytes)
	}
	if len(t.outputs) == spectrumSize {
		zeroOffset := r.loadArgument("zeros")
		r.subtractInteger(zeroOffset, r.getArgument("pixels"))
		load = func(value vector, index int) {
			r.loadOffset(offset, address{base: offsets, displacement: 4 * index}, zeroOffset)
			r.emitLoad(value, address{base: pixels, index: offset})
		}
	} else {
		biases, addends, hasAddends := r.allocateRegister(), r.allocateRegister(), r.loadArgument("addends")
		pointers, names, side = append(pointers, biases, addends), append(names, "biases", "addends"), len(t.outputs)
		constants, bias, temporary := r.loadConstants(offset, "constants", 2), r.allocateVector(), r.allocateVector()
		store = func(value vector, index int) {
			if t.name == "OutputTransform" {
				if index == 0 {
					r.emitLoad(bias, address{base: biases})
				}
				r.emitOperation(add, value, value, bias)
				r.applyLeakyReLU(value, constants[0], temporary)
			}
			r.loadInt32(offset, address{base: offsets, displacement: 4 * index})
			r.emitIfAtLeast(offset, 0, func() {
				r.emitIfAtLeast(hasAddends, 1, func() {
					r.emitLoad(temporary, address{base: addends, index: offset})
					r.multiplyAdd(value, temporary, constants[1])
				})
				r.emitStore(address{base: pixels, index: offset}, value)
			})
		}
	}
	r.emitLoop("tileCount", func() {
		for i, pointer := range pointers {
			r.loadInteger(pointer, r.getArgument(names[i]))
		}
		r.emitLoop("vectorCount", func() {
			r.moveRegister(plane, spectra)
			e.transformTile(load, store)
			for _, pointer := range append(pointers, spectra) {
				r.addImmediate(pointer, r.getVectorBytes())
			}
		})
		r.addImmediate(offsets, 4*side*side)
	})
}

// transformTile transforms along both axes. It loads and stores in the order of the indexes, so the result is transposed.
func (e transformEmitter) transformTile(load, store func(value vector, index int)) {
	// workingCount registers suffice for transformLine. Intermediate values stay in the others, or else in the scratch memory.
	const workingCount, spilled = 8, vector(-1)
	var intermediates []vector
	getSlot := func(index int) address { return address{base: e.scratch, displacement: index * e.getVectorBytes()} }
	for line := range e.inputCount {
		inputs := e.allocateVectors(e.inputCount)
		for i, input := range inputs {
			load(input, line*e.inputCount+i)
		}
		for _, value := range e.transformLine(inputs) {
			if len(e.freeVectors) < workingCount {
				e.emitStore(getSlot(len(intermediates)), value)
				e.releaseVectors(value)
				value = spilled
			}
			intermediates = append(intermediates, value)
		}
	}
	for line := range e.outputs {
		inputs := make([]vector, e.inputCount)
		for i := range inputs {
			if inputs[i] = intermediates[i*len(e.outputs)+line]; inputs[i] == spilled {
				inputs[i] = e.allocateVector()
				e.emitLoad(inputs[i], getSlot(i*len(e.outputs)+line))
			}
		}
		for i, value := range e.transformLine(inputs) {
			store(value, line*len(e.outputs)+i)
			e.releaseVectors(value)
		}
	}
}

// transformLine returns the registers of the outputs, and releases all other values after their last use.
func (e transformEmitter) transformLine(values []vector) (outputs []vector) {
	for step, sum := range e.sums {
		isLive := func(index int) bool {
			isOperand := func(term summand) bool { return term.index == index }
			return slices.Contains(e.outputs, index) || slices.ContainsFunc(slices.Concat(e.sums[step+1:]...), isOperand)
		}
		partial, result := values[sum[0].index], values[sum[0].index]
		if isLive(sum[0].index) {
			result = e.allocateVector()
		}
		if sum[0].factor != 1 {
			e.emitOperation(multiply, result, partial, e.factors[sum[0].factor])
			partial = result
		}
		for _, term := range sum[1:] {
			e.addSummand(result, partial, values[term.index], term)
			if partial = result; !isLive(term.index) {
				e.releaseVectors(values[term.index])
			}
		}
		values = append(values, result)
	}
	for _, index := range e.outputs {
		outputs = append(outputs, values[index])
	}
	return outputs
}

// addSummand sets result to partial + term.factor*value.
func (e transformEmitter) addSummand(result, partial, value vector, term summand) {
	if kind, isUnit := map[float32]operation{1: add, -1: subtract}[term.factor]; isUnit {
		e.emitOperation(kind, result, partial, value)
		return
	}
	if result != partial {
		e.emitMove(result, partial)
	}
	if term.factor > 0 {
		e.multiplyAdd(result, value, e.factors[term.factor])
	} else {
		e.multiplySubtract(result, value, e.factors[-term.factor])
	}
}
