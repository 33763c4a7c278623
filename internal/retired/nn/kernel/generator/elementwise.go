package main

const unrollCount = 4 // Pixels per iteration, each with its own sum accumulators, to hide the latency of an addition.

var elementwiseArguments = argumentsType{
	name:     "elementwiseArguments",
	pointers: []string{"operands", "constants", "sums"},
	integers: []string{"offsetBytes", "rowCount", "rowGapBytes", "columnCount"},
}

// element holds the addresses and registers of one pixel of an element-wise routine.
type element struct {
	*routine
	operands        []address
	constants, sums []vector
	x, y, z         vector // Scratch registers.
}

// elementwiseKernel is a function that is applied to each pixel. The package kernel documents each one.
type elementwiseKernel struct {
	name                                  string
	operandCount, constantCount, sumCount int
	emit                                  func(e element)
}

// loadAffine sets e.y to operand * scale + shift and leaves the operand in e.x.
func (e element) loadAffine(operand address, scale, shift vector) {
	e.load(e.x, operand)
	e.apply(multiply, e.y, e.x, scale)
	e.apply(add, e.y, e.y, shift)
}

var elementwiseKernels = []elementwiseKernel{
	{"combine", 3, 3, 0, func(e element) {
		e.loadAffine(e.operands[1], e.constants[0], e.constants[2])
		e.load(e.x, e.operands[2])
		e.multiplyAdd(e.y, e.x, e.constants[1])
		e.store(e.operands[0], e.y)
	}},
	{"ramp", 2, 4, 0, func(e element) {
		e.loadAffine(e.operands[1], e.constants[0], e.constants[1])
		e.apply(maximum, e.y, e.constants[2], e.y)
		e.apply(minimum, e.y, e.constants[3], e.y)
		e.store(e.operands[0], e.y)
	}},
	{"product", 3, 0, 0, func(e element) {
		e.load(e.x, e.operands[1])
		e.load(e.y, e.operands[2])
		e.apply(multiply, e.y, e.x, e.y)
		e.store(e.operands[0], e.y)
	}},
	{"moments", 2, 0, 2, func(e element) {
		e.load(e.x, e.operands[0])
		e.load(e.y, e.operands[1])
		e.apply(add, e.sums[0], e.sums[0], e.x)
		e.multiplyAdd(e.sums[1], e.x, e.y)
	}},
	{"activate", 2, 3, 0, func(e element) {
		e.loadAffine(e.operands[1], e.constants[0], e.constants[1])
		e.apply(multiply, e.x, e.y, e.constants[2])
		e.apply(maximum, e.y, e.x, e.y)
		e.store(e.operands[0], e.y)
	}},
	{"activateBackward", 2, 3, 2, func(e element) {
		e.loadAffine(e.operands[1], e.constants[0], e.constants[1])
		e.load(e.z, e.operands[0])
		e.scaleWhereNotPositive(e.z, e.constants[2], e.y)
		e.store(e.operands[0], e.z)
		e.apply(add, e.sums[0], e.sums[0], e.z)
		e.multiplyAdd(e.sums[1], e.z, e.x)
	}},
	{"adam", 4, 7, 0, emitAdam},
}

func emitAdam(e element) {
	values, gradients, means, squares := e.operands[0], e.operands[1], e.operands[2], e.operands[3]
	meanDecay, meanGain, squareDecay, squareGain := e.constants[0], e.constants[1], e.constants[2], e.constants[3]
	stepSize, epsilon, floor := e.constants[4], e.constants[5], e.constants[6]
	e.load(e.x, gradients)
	e.load(e.y, means)
	e.apply(multiply, e.y, e.y, meanDecay)
	e.multiplyAdd(e.y, e.x, meanGain)
	e.apply(add, e.y, e.y, floor)
	e.store(means, e.y)
	e.apply(multiply, e.x, e.x, e.x)
	e.load(e.z, squares)
	e.apply(multiply, e.z, e.z, squareDecay)
	e.multiplyAdd(e.z, e.x, squareGain)
	e.apply(add, e.z, e.z, floor)
	e.store(squares, e.z)
	e.computeSquareRoot(e.z, e.z)
	e.apply(add, e.z, e.z, epsilon)
	e.apply(divide, e.y, e.y, e.z)
	e.apply(multiply, e.y, e.y, stepSize)
	e.load(e.x, values)
	e.apply(subtract, e.x, e.x, e.y)
	e.store(values, e.x)
	e.setZero(e.x)
	e.store(gradients, e.x)
}

// emitElementwise emits the loops that apply kernel to each pixel.
func emitElementwise(r *routine, kernel elementwiseKernel) {
	e := element{routine: r, constants: r.allocateVectors(kernel.constantCount), x: r.allocateVector(), y: r.allocateVector(), z: r.allocateVector()}
	sums := r.allocateVectors(unrollCount * kernel.sumCount)
	r.setZeros(sums)
	offset, table := r.loadArgument("offsetBytes"), r.loadArgument("constants")
	for i, constant := range e.constants {
		r.load(constant, address{base: table, index: offset, displacement: i * vectorBytes})
	}
	r.loadInteger(table, r.getArgument("operands"))
	pointers := make([]register, kernel.operandCount)
	for i := range pointers {
		pointers[i] = r.allocateRegister()
		r.loadInteger(pointers[i], address{base: table, displacement: i * sliceHeaderBytes})
		r.addRegister(pointers[i], offset)
	}

	r.emitLoop("rowCount", func() {
		remaining := r.loadArgument("columnCount")
		for _, pixelCount := range []int{unrollCount, 1} {
			start, end := r.createLabel(), r.createLabel()
			r.defineLabel(start)
			r.jumpIfLess(remaining, pixelCount, end)
			for pixel := range pixelCount {
				e.operands, e.sums = nil, sums[pixel*kernel.sumCount:]
				for _, pointer := range pointers {
					e.operands = append(e.operands, address{base: pointer, displacement: pixel * vectorBytes})
				}
				kernel.emit(e)
			}
			for _, pointer := range pointers {
				r.addImmediate(pointer, pixelCount*vectorBytes)
			}
			r.addImmediate(remaining, -pixelCount)
			r.jump(start)
			r.defineLabel(end)
		}
		for _, pointer := range pointers {
			r.addInteger(pointer, r.getArgument("rowGapBytes"))
		}
	})

	r.loadInteger(table, r.getArgument("sums"))
	for i := range kernel.sumCount {
		for pixel := 1; pixel < unrollCount; pixel++ {
			r.apply(add, sums[i], sums[i], sums[pixel*kernel.sumCount+i])
		}
		r.store(address{base: table, index: offset, displacement: i * vectorBytes}, sums[i])
	}
}
