package main

const offsetPairBytes = 8 // Size of kernel.offsetPair.

var productArguments = argumentsType{
	name:     "productArguments",
	pointers: []string{"result", "initial", "left", "right", "rows", "terms", "slope"},
	integers: []string{"initialMask", "rowOffsetBytes", "tileCount", "termCount"},
}

// accumulateFunction emits the instructions that add one term to one row of accumulators.
type accumulateFunction func(accumulators []vector, source address, rights []vector, scratch vector)

// emitProduct emits kernel.Product for width registers of columns. Each row of a tile has its own base register, so the
// two counters of the outer loop stay in the arguments.
func emitProduct(r *routine, width int, accumulate accumulateFunction) {
	rowCount := r.getTarget().tileRowCount
	even := r.allocateVectors(rowCount * width)
	odd := even
	if width == 1 { // One accumulator per row is too few to hide the latency of an accumulation.
		odd = r.allocateVectors(rowCount)
	}
	rights, scratch := r.allocateVectors(width), r.allocateVector()
	lefts := make([]register, rowCount)
	for i := range lefts {
		lefts[i] = r.allocateRegister()
	}
	right := r.loadArgument("right")
	table, counter, first, second := r.allocateRegister(), r.allocateRegister(), r.allocateRegister(), r.allocateRegister()

	// visitResults calls visit with each accumulator and its address in the argument baseName.
	visitResults := func(baseName string, isMasked bool, visit func(vector, address)) {
		r.loadInteger(table, r.getArgument("rows"))
		r.addInteger(table, r.getArgument("rowOffsetBytes"))
		r.loadInteger(first, r.getArgument(baseName))
		for i := range rowCount {
			r.loadUint32(second, address{base: table, displacement: i*offsetPairBytes + 4})
			if isMasked {
				r.andRegister(second, counter)
			}
			for j := range width {
				visit(even[i*width+j], address{first, second, j * r.getVectorBytes()})
			}
		}
	}
	emitTerm := func(accumulators []vector, termIndex int) {
		r.loadUint32(first, address{base: table, displacement: termIndex * offsetPairBytes})
		r.loadUint32(second, address{base: table, displacement: termIndex*offsetPairBytes + 4})
		for j := range width {
			r.emitLoad(rights[j], address{right, second, j * r.getVectorBytes()})
		}
		for i, left := range lefts {
			accumulate(accumulators[i*width:][:width], address{base: left, index: first}, rights, scratch)
		}
	}

	r.emitCountdown(counter, "tileCount", func() {
		r.loadInteger(counter, r.getArgument("initialMask"))
		visitResults("initial", true, r.emitLoad)
		for i, left := range lefts {
			r.loadUint32(left, address{base: table, displacement: i * offsetPairBytes})
			r.addInteger(left, r.getArgument("left"))
		}
		if width == 1 {
			r.setZeros(odd)
		}

		r.loadInteger(table, r.getArgument("terms"))
		r.loadInteger(counter, r.getArgument("termCount"))
		r.emitIfAtLeast(counter, 2, func() {
			start := r.createLabel()
			r.defineLabel(start)
			emitTerm(even, 0)
			emitTerm(odd, 1)
			r.addImmediate(table, 2*offsetPairBytes)
			r.addImmediate(counter, -2)
			r.jumpIfAtLeast(counter, 2, start)
		})
		r.emitIfAtLeast(counter, 1, func() { emitTerm(even, 0) })

		if width == 1 {
			for i := range even {
				r.emitOperation(add, even[i], even[i], odd[i])
			}
		}
		r.loadInteger(first, r.getArgument("slope"))
		r.emitIfAtLeast(first, 1, func() { // The pointer is not nil.
			r.emitBroadcast(rights[0], address{base: first})
			for _, accumulator := range even {
				r.applyLeakyReLU(accumulator, rights[0], scratch)
			}
		})
		visitResults("result", false, func(accumulator vector, destination address) { r.emitStore(destination, accumulator) })
		r.addToArgument(counter, "rowOffsetBytes", rowCount*offsetPairBytes)
	})
}

// emitPeak emits termCount iterations of 12 independent multiply-adds on registers, which measure the processor's limit.
func emitPeak(r *routine) {
	vectors := r.allocateVectors(13)
	r.setZeros(vectors)
	r.emitLoop("termCount", func() {
		for _, accumulator := range vectors[1:] {
			r.multiplyAdd(accumulator, vectors[0], vectors[0])
		}
	})
}
