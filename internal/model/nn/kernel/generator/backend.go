package main

// vector is the index of a SIMD register.
type vector int

// register is the index of a general-purpose register.
type register int

// argumentsRegister holds the address of the routine's arguments struct. It is never an index register.
const argumentsRegister register = 0

// address is base + index + displacement, in bytes. An index of 0 means no index.
type address struct {
	base, index  register
	displacement int
}

// operation is a lane-wise operation with two operands.
type operation int

const (
	add operation = iota
	subtract
	multiply
	divide
	maximum
	minimum
)

// target describes one instruction set.
type target struct {
	name         string
	laneCount    int // float32 lanes in one register.
	vectorCount  int // SIMD registers that routines may allocate.
	tileRowCount int // Rows of a product's block of accumulators.
	maxTileWidth int // Most registers in one such row.
}

// backend emits the instructions of one instruction set. The destination is the first parameter.
type backend interface {
	getTarget() target
	beginRoutine(name string)
	endRoutine()

	loadInteger(destination register, source address)
	loadUint32(destination register, source address)
	// loadOffset loads an int32, and replaces a negative one with fallback.
	loadOffset(destination register, source address, fallback register)
	loadInt32(destination register, source address)
	addInteger(destination register, source address)
	subtractInteger(destination register, source address)
	storeInteger(destination address, source register)
	moveRegister(destination, source register)
	andRegister(destination, source register)
	addRegister(destination, source register)
	addImmediate(destination register, value int)
	defineLabel(label string)
	emitJump(label string)
	jumpIfLess(value register, limit int, label string)
	jumpIfAtLeast(value register, limit int, label string)
	decrementAndJumpIfNonzero(counter register, label string)

	emitLoad(destination vector, source address)
	// loadLanes loads the first laneCount lanes, a power of two, and zeroes the others.
	loadLanes(destination vector, source address, laneCount int)
	storeLanes(destination address, source vector, laneCount int)
	// loadBytes converts one unsigned byte per lane.
	loadBytes(destination vector, source address)
	emitBroadcast(destination vector, source address)
	emitStore(destination address, source vector)
	emitMove(destination, source vector)
	setZero(destination vector)
	emitOperation(kind operation, destination, left, right vector)
	// multiplyAdd computes accumulator += left * right.
	multiplyAdd(accumulator, left, right vector)
	// multiplyAddBroadcast computes accumulators[i] += source * rights[i]. It may overwrite scratch.
	multiplyAddBroadcast(accumulators []vector, source address, rights []vector, scratch vector)
	// multiplySubtract computes accumulator -= left * right.
	multiplySubtract(accumulator, left, right vector)
	computeSquareRoot(destination, source vector)
	// scaleWhereNotPositive multiplies value by factor in the lanes where condition <= 0. It overwrites condition.
	scaleWhereNotPositive(value, factor, condition vector)
	// emitDeinterleave sets left to the even lanes of left and right, in that order, and right to their odd lanes.
	emitDeinterleave(left, right vector)
	// prepareShuffles loads the constants of deinterleave.
	prepareShuffles()
}

// narrowBackend is a backend with at most 8 lanes.
type narrowBackend interface {
	backend
	// emitInterleave is the inverse of emitDeinterleave.
	emitInterleave(left, right vector)
}
