package main

import (
	"fmt"
	"slices"
)

const registerCount = 14 // General-purpose registers available on every target.

// argumentsType is a Go struct of 8-byte fields, through which a routine receives its arguments.
type argumentsType struct {
	name               string
	pointers, integers []string
}

// routine allocates the registers of one assembly function.
type routine struct {
	backend
	arguments    argumentsType
	nextRegister register
	freeVectors  []vector
	labelCount   int
}

func newRoutine(emitter backend, name string, arguments argumentsType) *routine {
	emitter.beginRoutine(name)
	result := &routine{backend: emitter, arguments: arguments, nextRegister: argumentsRegister + 1}
	for i := range emitter.getTarget().vectorCount {
		result.freeVectors = append(result.freeVectors, vector(i))
	}
	return result
}

func (r *routine) allocateRegister() register {
	if r.nextRegister == registerCount {
		panic(fmt.Sprintf("a routine with %s needs more than %d general-purpose registers", r.arguments.name, registerCount))
	}
	r.nextRegister++
	return r.nextRegister - 1
}

func (r *routine) allocateVector() vector {
	return r.allocateVectors(1)[0]
}

func (r *routine) allocateVectors(count int) []vector {
	if count > len(r.freeVectors) {
		panic(fmt.Sprintf("a routine with %s needs more than %d vector registers", r.arguments.name, r.getTarget().vectorCount))
	}
	allocated := slices.Clone(r.freeVectors[:count])
	r.freeVectors = r.freeVectors[count:]
	return allocated
}

func (r *routine) releaseVectors(vectors ...vector) {
	r.freeVectors = append(r.freeVectors, vectors...)
}

func (r *routine) setZeros(vectors []vector) {
	for _, zeroed := range vectors {
		r.setZero(zeroed)
	}
}

// getArgument returns the address of a field of the arguments struct.
func (r *routine) getArgument(name string) address {
	index := slices.Index(slices.Concat(r.arguments.pointers, r.arguments.integers), name)
	if index < 0 {
		panic(fmt.Sprintf("%s has no field %q", r.arguments.name, name))
	}
	return address{base: argumentsRegister, displacement: 8 * index}
}

// loadArgument loads a field of the arguments struct into a new register.
func (r *routine) loadArgument(name string) register {
	destination := r.allocateRegister()
	r.loadInteger(destination, r.getArgument(name))
	return destination
}

func (r *routine) createLabel() string {
	r.labelCount++
	return fmt.Sprintf("label%d", r.labelCount)
}

// emitLoop emits a loop whose iteration count, at least 1, is the argument countName.
func (r *routine) emitLoop(countName string, emitBody func()) {
	r.emitLoopWith(r.allocateRegister(), countName, emitBody)
}

// emitLoopWith is emitLoop with a given counter register.
func (r *routine) emitLoopWith(counter register, countName string, emitBody func()) {
	label := r.createLabel()
	r.loadInteger(counter, r.getArgument(countName))
	r.defineLabel(label)
	emitBody()
	r.decrementAndJumpIfNonzero(counter, label)
}

// emitRepeated emits a loop with a constant iteration count. The routine has an argument "zero".
func (r *routine) emitRepeated(counter register, count int, emitBody func()) {
	label := r.createLabel()
	r.loadInteger(counter, r.getArgument("zero"))
	r.defineLabel(label)
	emitBody()
	r.addImmediate(counter, 1)
	r.jumpIfLess(counter, count, label)
}

// emitCountdown emits a loop that decrements the argument countName, which may be 0. The body may overwrite scratch.
func (r *routine) emitCountdown(scratch register, countName string, emitBody func()) {
	start := r.createLabel()
	r.defineLabel(start)
	r.loadInteger(scratch, r.getArgument(countName))
	r.emitIfAtLeast(scratch, 1, func() {
		r.addImmediate(scratch, -1)
		r.storeInteger(r.getArgument(countName), scratch)
		emitBody()
		r.emitJump(start)
	})
}

func (r *routine) emitIfAtLeast(value register, limit int, emitBody func()) {
	end := r.createLabel()
	r.jumpIfLess(value, limit, end)
	emitBody()
	r.defineLabel(end)
}

func (r *routine) addToArgument(scratch register, name string, value int) {
	r.loadInteger(scratch, r.getArgument(name))
	r.addImmediate(scratch, value)
	r.storeInteger(r.getArgument(name), scratch)
}

// loadConstants broadcasts the first count floats of the argument name. It overwrites scratch.
func (r *routine) loadConstants(scratch register, name string, count int) []vector {
	constants := r.allocateVectors(count)
	r.loadInteger(scratch, r.getArgument(name))
	for i, constant := range constants {
		r.emitBroadcast(constant, address{base: scratch, displacement: 4 * i})
	}
	return constants
}

// applyLeakyReLU sets value to max(value, slope*value). It overwrites scratch.
func (r *routine) applyLeakyReLU(value, slope, scratch vector) {
	r.emitOperation(multiply, scratch, value, slope)
	r.emitOperation(maximum, value, scratch, value)
}

func (r *routine) getVectorBytes() int { return 4 * r.getTarget().laneCount }
