package main

import "slices"

const operandBytes = 24 // Size of kernel.operandCursor: a pointer, a row stride and a block gap.

var elementwiseArguments = argumentsType{
	name:     "elementwiseArguments",
	pointers: []string{"operands", "constants"},
	integers: []string{"blockCount", "rowCount", "columnCount", "zero"},
}

// element holds the addresses and registers of one vector of an element-wise routine.
type element struct {
	*routine
	operands   []address
	constants  []vector
	w, x, y, z vector // Scratch registers.
	laneCount  int    // Less than a register has at the end of a row.
}

func (e element) emitStore(destination address, source vector) {
	e.storeLanes(destination, source, e.laneCount)
}

// elementwiseKernel defines the kernel.Function of the same name.
type elementwiseKernel struct {
	name                        string
	operandCount, constantCount int
	emit                        func(e element)
}

// readOperand loads an operand into destination, and returns destination.
func (e element) readOperand(destination vector, operandIndex int) vector {
	e.loadLanes(destination, e.operands[operandIndex], e.laneCount)
	return destination
}

// computeSigmoid sets e.y to 1/(2*sqrt(1+g*g)) and e.x to 1/2 + g*e.y, for the operand g. Constants 0 and 1 are 1 and 1/2.
func (e element) computeSigmoid(operandIndex int) {
	e.emitMove(e.y, e.constants[0])
	e.multiplyAdd(e.y, e.readOperand(e.w, operandIndex), e.w)
	e.computeSquareRoot(e.y, e.y)
	e.emitOperation(divide, e.y, e.constants[1], e.y)
	e.emitMove(e.x, e.constants[1])
	e.multiplyAdd(e.x, e.w, e.y)
}

func newBinaryKernel(name string, kind operation) elementwiseKernel {
	return elementwiseKernel{name, 3, 0, func(e element) {
		e.emitOperation(kind, e.x, e.readOperand(e.x, 1), e.readOperand(e.y, 2))
		e.emitStore(e.operands[0], e.x)
	}}
}

var elementwiseKernels = []elementwiseKernel{
	{"Copy", 2, 0, func(e element) { e.emitStore(e.operands[0], e.readOperand(e.x, 1)) }},
	{"Clear", 1, 0, func(e element) {
		e.setZero(e.x)
		e.emitStore(e.operands[0], e.x)
	}},
	{"Combine", 3, 3, func(e element) {
		e.emitMove(e.y, e.constants[2])
		e.multiplyAdd(e.y, e.readOperand(e.x, 1), e.constants[0])
		e.multiplyAdd(e.y, e.readOperand(e.x, 2), e.constants[1])
		e.emitStore(e.operands[0], e.y)
	}},
	{"Scale", 2, 1, func(e element) {
		e.emitOperation(multiply, e.x, e.readOperand(e.x, 1), e.constants[0])
		e.emitStore(e.operands[0], e.x)
	}},
	{"CombineFour", 5, 4, func(e element) {
		e.emitOperation(multiply, e.y, e.readOperand(e.x, 1), e.constants[0])
		for i := 1; i < 4; i++ {
			e.multiplyAdd(e.y, e.readOperand(e.x, i+1), e.constants[i])
		}
		e.emitStore(e.operands[0], e.y)
	}},
	newBinaryKernel("Multiply", multiply), newBinaryKernel("Minimum", minimum), newBinaryKernel("Maximum", maximum),
	{"AddScaledSum", 3, 1, func(e element) {
		e.emitOperation(add, e.x, e.readOperand(e.x, 1), e.readOperand(e.y, 2))
		e.emitOperation(multiply, e.x, e.x, e.constants[0])
		e.emitOperation(add, e.x, e.x, e.readOperand(e.y, 0))
		e.emitStore(e.operands[0], e.x)
	}},
	{"Logistic", 2, 4, func(e element) {
		// With u = b/16 in [-1, 1], exp(-b) is the 16th power of the Padé approximant ((u-3)²+3) / ((u+3)²+3).
		one, three := e.constants[2], e.constants[3]
		e.emitOperation(multiply, e.w, e.readOperand(e.w, 1), e.constants[0])
		e.emitOperation(maximum, e.w, e.constants[1], e.w)
		e.emitOperation(minimum, e.w, one, e.w)
		for i, polynomial := range []vector{e.x, e.y} {
			e.emitOperation([]operation{subtract, add}[i], e.z, e.w, three)
			e.emitMove(polynomial, three)
			e.multiplyAdd(polynomial, e.z, e.z)
		}
		e.emitOperation(divide, e.x, e.x, e.y)
		for range 4 {
			e.emitOperation(multiply, e.x, e.x, e.x)
		}
		e.emitOperation(add, e.x, e.x, one)
		e.emitOperation(divide, e.x, one, e.x)
		e.emitStore(e.operands[0], e.x)
	}},
	{"AddProduct", 3, 0, func(e element) {
		e.multiplyAdd(e.readOperand(e.w, 0), e.readOperand(e.x, 1), e.readOperand(e.y, 2))
		e.emitStore(e.operands[0], e.w)
	}},
	{"LeakyReLU", 2, 1, func(e element) {
		e.applyLeakyReLU(e.readOperand(e.x, 1), e.constants[0], e.y)
		e.emitStore(e.operands[0], e.x)
	}},
	{"LeakyReLUBackward", 3, 1, func(e element) {
		e.scaleWhereNotPositive(e.readOperand(e.x, 1), e.constants[0], e.readOperand(e.y, 2))
		e.emitStore(e.operands[0], e.x)
	}},
	{"ActivationBackward", 5, 2, func(e element) {
		e.emitOperation(multiply, e.z, e.readOperand(e.z, 4), e.constants[1])
		e.emitOperation(subtract, e.y, e.readOperand(e.y, 3), e.z)
		e.scaleWhereNotPositive(e.readOperand(e.x, 2), e.constants[0], e.y)
		e.emitStore(e.operands[1], e.x)
		e.emitOperation(add, e.x, e.x, e.readOperand(e.w, 0))
		e.emitStore(e.operands[0], e.x)
	}},
	{"Add", 2, 0, func(e element) {
		e.emitOperation(add, e.x, e.readOperand(e.x, 0), e.readOperand(e.y, 1))
		e.emitStore(e.operands[0], e.x)
	}},
	{"Nesterov", 2, 2, func(e element) {
		e.emitOperation(multiply, e.x, e.readOperand(e.x, 1), e.constants[1])
		e.emitMove(e.y, e.x)
		e.multiplyAdd(e.y, e.readOperand(e.w, 0), e.constants[0])
		e.emitStore(e.operands[0], e.y)
		e.multiplyAdd(e.x, e.y, e.constants[0])
		e.emitStore(e.operands[1], e.x)
	}},
	{"Gate", 3, 2, func(e element) {
		e.computeSigmoid(2)
		e.emitOperation(multiply, e.x, e.x, e.readOperand(e.y, 1))
		e.emitStore(e.operands[0], e.x)
	}},
	{"GateBackward", 5, 3, func(e element) {
		e.computeSigmoid(4)
		e.emitOperation(multiply, e.x, e.x, e.readOperand(e.z, 2))
		e.emitStore(e.operands[0], e.x)
		e.emitOperation(multiply, e.z, e.z, e.readOperand(e.x, 3))
		e.emitOperation(multiply, e.x, e.y, e.y)
		e.emitOperation(multiply, e.y, e.y, e.constants[2])
		e.emitOperation(multiply, e.x, e.x, e.y)
		e.emitOperation(multiply, e.x, e.x, e.z)
		e.emitStore(e.operands[1], e.x)
	}},
	{"Clamp", 2, 2, func(e element) {
		e.emitOperation(maximum, e.x, e.constants[0], e.readOperand(e.x, 1))
		e.emitOperation(minimum, e.x, e.constants[1], e.x)
		e.emitStore(e.operands[0], e.x)
	}},
	{"ClampBackward", 4, 0, func(e element) {
		e.emitOperation(subtract, e.y, e.readOperand(e.y, 3), e.readOperand(e.x, 2))
		e.emitOperation(multiply, e.y, e.y, e.readOperand(e.x, 1))
		e.emitMove(e.z, e.x)
		e.setZero(e.w)
		e.scaleWhereNotPositive(e.z, e.w, e.y)
		e.emitOperation(subtract, e.x, e.x, e.z)
		e.emitOperation(add, e.x, e.x, e.readOperand(e.y, 0))
		e.emitStore(e.operands[0], e.x)
	}},
	{"Adam", 4, 4, func(e element) {
		e.emitOperation(subtract, e.z, e.readOperand(e.w, 3), e.readOperand(e.x, 1))
		e.multiplyAdd(e.x, e.z, e.constants[0])
		e.emitStore(e.operands[1], e.x)
		e.emitOperation(multiply, e.z, e.w, e.w)
		e.emitOperation(add, e.z, e.z, e.constants[3])
		e.emitOperation(subtract, e.z, e.z, e.readOperand(e.y, 2))
		e.multiplyAdd(e.y, e.z, e.constants[1])
		e.emitStore(e.operands[2], e.y)
		e.computeSquareRoot(e.y, e.y)
		e.emitOperation(divide, e.x, e.x, e.y)
		e.multiplySubtract(e.readOperand(e.w, 0), e.x, e.constants[2])
		e.emitStore(e.operands[0], e.w)
	}},
}

// emitElementwise emits the loops over blocks, rows and the vectors of a row. A row ends with steps of 4 lanes and of 1.
func emitElementwise(r *routine, kernel elementwiseKernel) {
	offset, table, remaining := r.allocateRegister(), r.loadArgument("operands"), r.allocateRegister()
	e := element{routine: r, constants: r.loadConstants(offset, "constants", kernel.constantCount)}
	e.w, e.x, e.y, e.z = r.allocateVector(), r.allocateVector(), r.allocateVector(), r.allocateVector()
	for i := range kernel.operandCount {
		e.operands = append(e.operands, address{base: r.allocateRegister(), index: offset})
		r.loadInteger(e.operands[i].base, address{base: table, displacement: i * operandBytes})
	}
	advanceOperands := func(fieldOffset int) {
		for i, operand := range e.operands {
			r.addInteger(operand.base, address{base: table, displacement: i*operandBytes + fieldOffset})
		}
	}
	r.emitLoop("blockCount", func() {
		r.emitLoop("rowCount", func() {
			r.loadInteger(offset, r.getArgument("zero"))
			r.loadInteger(remaining, r.getArgument("columnCount"))
			rowEnd := r.createLabel()
			for _, e.laneCount = range slices.Compact([]int{r.getTarget().laneCount, 4, 1}) {
				r.emitIfAtLeast(remaining, e.laneCount, func() {
					start := r.createLabel()
					r.defineLabel(start)
					kernel.emit(e)
					r.addImmediate(offset, 4*e.laneCount)
					r.addImmediate(remaining, -e.laneCount)
					r.jumpIfAtLeast(remaining, e.laneCount, start)
					r.jumpIfLess(remaining, 1, rowEnd)
				})
			}
			r.defineLabel(rowEnd)
			advanceOperands(8)
		})
		advanceOperands(16)
	})
}

var conversionArguments = argumentsType{
	name: "conversionArguments", pointers: []string{"result", "source", "constants"}, integers: []string{"vectorCount"},
}

func emitConvertBytes(r *routine) {
	result, source, constants := r.loadArgument("result"), r.loadArgument("source"), r.loadArgument("constants")
	value, scale, shift := r.allocateVector(), r.allocateVector(), r.allocateVector()
	r.emitBroadcast(scale, address{base: constants})
	r.emitBroadcast(shift, address{base: constants, displacement: 4})
	r.emitLoop("vectorCount", func() {
		r.loadBytes(value, address{base: source})
		r.emitOperation(multiply, value, value, scale)
		r.emitOperation(add, value, value, shift)
		r.emitStore(address{base: result}, value)
		r.addImmediate(source, r.getTarget().laneCount)
		r.addImmediate(result, r.getVectorBytes())
	})
}
