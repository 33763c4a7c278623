package main

import "slices"

// transformFactors are the magnitudes other than 1 that a term may use, in the order of the argument "factors".
var transformFactors = []int{2, 4, 5, 8}

// term is the input of that index if base is nil, and base + factor·scaled otherwise. Shared terms are computed once.
type term struct {
	index        int
	base, scaled *term
	factor       int
}

func (t *term) addScaled(factor int, scaled *term) *term {
	return &term{base: t, scaled: scaled, factor: factor}
}

// transform is a matrix of Winograd's F(4×4, 3×3), at the points 0, 1, -1, 2, -2 and infinity, as one term per row.
type transform struct {
	inputCount int
	outputs    []*term
	// groups are the outputs that share most terms. A target with enough registers computes their rows together.
	groups [][]int
	// isInverse selects reading points and writing planes, with a bias, instead of the reverse.
	isInverse bool
}

func createInputs(count int) (inputs []*term) {
	for index := range count {
		inputs = append(inputs, &term{index: index})
	}
	return inputs
}

// createInputTransform returns Bᵀ.
func createInputTransform() transform {
	d := createInputs(6)
	even1, odd1, even2, odd2 := d[4].addScaled(-4, d[2]), d[3].addScaled(-4, d[1]), d[4].addScaled(-1, d[2]), d[3].addScaled(-1, d[1])
	return transform{inputCount: len(d), groups: [][]int{{0, 1, 2}, {3, 4, 5}}, outputs: []*term{
		d[4].addScaled(4, d[0]).addScaled(-5, d[2]), even1.addScaled(1, odd1), even1.addScaled(-1, odd1),
		even2.addScaled(2, odd2), even2.addScaled(-2, odd2), d[5].addScaled(-1, d[3]).addScaled(-4, odd2),
	}}
}

// createOutputTransform returns Aᵀ.
func createOutputTransform() transform {
	d := createInputs(6)
	sum1, difference1, sum2, difference2 := d[1].addScaled(1, d[2]), d[1].addScaled(-1, d[2]), d[3].addScaled(1, d[4]), d[3].addScaled(-1, d[4])
	return transform{inputCount: len(d), groups: [][]int{{0, 2}, {1, 3}}, isInverse: true, outputs: []*term{
		d[0].addScaled(1, sum1).addScaled(1, sum2), difference1.addScaled(2, difference2),
		sum1.addScaled(4, sum2), difference1.addScaled(8, difference2).addScaled(1, d[5]),
	}}
}

// createGradientTransform returns A.
func createGradientTransform() transform {
	d := createInputs(4)
	even1, odd1, even2, odd2 := d[0].addScaled(1, d[2]), d[1].addScaled(1, d[3]), d[0].addScaled(4, d[2]), d[1].addScaled(4, d[3])
	return transform{inputCount: len(d), groups: [][]int{{0, 1, 2}, {3, 4, 5}}, outputs: []*term{
		d[0], even1.addScaled(1, odd1), even1.addScaled(-1, odd1), even2.addScaled(2, odd2), even2.addScaled(-2, odd2), d[3],
	}}
}

// evaluation emits terms, and releases the register of each after its last use.
type evaluation struct {
	*routine
	factors   []vector
	getInput  func(index int) vector // Returns a register that the evaluation then owns.
	useCounts map[*term]int
	values    map[*term]vector
}

func newEvaluation(r *routine, factors []vector, outputs []*term, getInput func(int) vector) evaluation {
	e := evaluation{r, factors, getInput, map[*term]int{}, map[*term]vector{}}
	for _, output := range outputs {
		e.countUses(output)
	}
	return e
}

func (e evaluation) countUses(t *term) {
	if e.useCounts[t]++; e.useCounts[t] == 1 && t.base != nil {
		e.countUses(t.base)
		e.countUses(t.scaled)
	}
}

func (e evaluation) releaseTerm(t *term) {
	if e.useCounts[t]--; e.useCounts[t] == 0 {
		e.releaseVectors(e.values[t])
	}
}

func (e evaluation) emitTerm(t *term) vector {
	if value, isComputed := e.values[t]; isComputed {
		return value
	}
	if t.base == nil {
		e.values[t] = e.getInput(t.index)
		return e.values[t]
	}
	base, scaled := e.emitTerm(t.base), e.emitTerm(t.scaled)
	e.releaseTerm(t.base)
	result := e.allocateVector() // This is base again after its last use.
	e.releaseTerm(t.scaled)
	e.values[t] = result
	if t.factor == 1 || t.factor == -1 {
		e.apply(map[int]operation{1: add, -1: subtract}[t.factor], result, base, scaled)
		return result
	}
	if result != base {
		e.move(result, base)
	}
	if t.factor > 0 {
		e.multiplyAdd(result, scaled, e.factors[slices.Index(transformFactors, t.factor)])
	} else {
		e.multiplySubtract(result, scaled, e.factors[slices.Index(transformFactors, -t.factor)])
	}
	return result
}

var transformArguments = argumentsType{
	name:     "transformArguments",
	pointers: []string{"planes", "points", "factors", "biases"},
	integers: []string{"offsetBytes", "rowStrideBytes", "channelCount", "tileCount"},
}

// emitTransform emits M·X·Mᵀ for each tile X of a chunk, in each channel.
func emitTransform(r *routine, matrix transform) {
	factors, biases := r.allocateVectors(len(transformFactors)), r.loadArgument("factors")
	for i, factor := range factors {
		r.broadcast(factor, address{base: biases, displacement: 4 * i})
	}
	r.loadInteger(biases, r.getArgument("biases"))
	planes, points, rowStride := r.loadArgument("planes"), r.loadArgument("points"), r.loadArgument("rowStrideBytes")
	rowPairs := []register{r.allocateRegister(), r.allocateRegister(), r.allocateRegister()}
	getSource := func(y, x int) address {
		return address{base: rowPairs[y/2], index: rowStride * register(y%2), displacement: x * vectorBytes}
	}
	getDestination := func(y, x int) address { return address{base: points, displacement: (6*y + x) * slotBytes} }
	if matrix.isInverse {
		getSource, getDestination = getDestination, getSource
	}
	groups := matrix.groups
	if r.getTarget().vectorCount <= 16 {
		groups = slices.Collect(slices.Chunk(slices.Concat(groups...), 1))
	}
	r.emitLoop("channelCount", func() {
		r.loadInteger(rowPairs[0], address{base: planes})
		r.addInteger(rowPairs[0], r.getArgument("offsetBytes"))
		for i := 1; i < len(rowPairs); i++ {
			r.moveRegister(rowPairs[i], rowPairs[i-1])
			r.addRegister(rowPairs[i], rowStride)
			r.addRegister(rowPairs[i], rowStride)
		}
		r.emitLoop("tileCount", func() {
			for _, group := range groups {
				for i, row := range emitVerticalPass(r, matrix, factors, group, getSource) {
					emitHorizontalPass(r, matrix, factors, row, biases, func(x int) address { return getDestination(group[i], x) })
				}
			}
			r.addImmediate(points, vectorBytes)
			for _, rowPair := range rowPairs {
				r.addImmediate(rowPair, 4*vectorBytes)
			}
		})
		r.addImmediate(biases, 4)
		r.addImmediate(planes, sliceHeaderBytes)
		r.addImmediate(points, channelBytes-slotBytes)
	})
}

// emitVerticalPass returns the registers of the rows of M·X that are in group.
func emitVerticalPass(r *routine, matrix transform, factors []vector, group []int, getSource func(y, x int) address) [][]vector {
	rows, outputs := make([][]vector, len(group)), make([]*term, len(group))
	for i, y := range group {
		outputs[i] = matrix.outputs[y]
	}
	for x := range matrix.inputCount {
		e := newEvaluation(r, factors, outputs, func(y int) vector {
			value := r.allocateVector()
			r.load(value, getSource(y, x))
			return value
		})
		for i, output := range outputs {
			rows[i] = append(rows[i], e.emitTerm(output))
		}
	}
	return rows
}

// emitHorizontalPass stores row·Mᵀ and releases the registers of row.
func emitHorizontalPass(r *routine, matrix transform, factors, row []vector, bias register, getDestination func(x int) address) {
	if matrix.isInverse { // Column 1 of Aᵀ is all ones, so this adds the bias to every pixel of the row.
		value := r.allocateVector()
		r.broadcast(value, address{base: bias})
		r.apply(add, row[1], row[1], value)
		r.releaseVectors(value)
	}
	e := newEvaluation(r, factors, matrix.outputs, func(x int) vector { return row[x] })
	for x, output := range matrix.outputs {
		r.store(getDestination(x), e.emitTerm(output))
		e.releaseTerm(output)
	}
}
