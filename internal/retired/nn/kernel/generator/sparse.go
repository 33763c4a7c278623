package main

import (
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

const entryGroupSize = 4 // As in ../sparse.go.

var sparseArguments = argumentsType{
	name:     "sparseArguments",
	pointers: []string{"samples", "gradients", "groupCounts", "offsets", "weights", "moments", "slope"},
	integers: []string{"regionCount"},
}

// sparseRoutine visits the entries of each region in one row. A region has two vectors in the argument "moments".
type sparseRoutine struct {
	*routine
	samples, groupCounts, offsets, weights, moments, offset register
	slope, weight, value, activation                        vector
}

func newSparseRoutine(r *routine) sparseRoutine {
	s := sparseRoutine{
		r, r.loadArgument("samples"), r.loadArgument("groupCounts"), r.loadArgument("offsets"), r.loadArgument("weights"),
		r.loadArgument("moments"), r.loadArgument("slope"), r.allocateVector(), r.allocateVector(), r.allocateVector(), r.allocateVector(),
	}
	r.broadcast(s.slope, address{base: s.offset})
	return s
}

// emitRegionLoop calls emitEntry with offset, weight and activation loaded. A region without entries is skipped.
func (s sparseRoutine) emitRegionLoop(emitPrologue func(), emitEntry func(entry int), emitEpilogue func()) {
	s.emitLoop("regionCount", func() {
		counter, start, end := s.allocateRegister(), s.createLabel(), s.createLabel()
		s.loadUint32(counter, address{base: s.groupCounts})
		s.jumpIfLess(counter, 1, end)
		emitPrologue()
		s.defineLabel(start)
		for entry := range entryGroupSize {
			s.loadUint32(s.offset, address{base: s.offsets, displacement: 4 * entry})
			s.broadcast(s.weight, address{base: s.weights, displacement: 4 * entry})
			s.load(s.value, address{base: s.samples, index: s.offset})
			s.apply(multiply, s.activation, s.value, s.slope)
			s.apply(maximum, s.activation, s.activation, s.value)
			emitEntry(entry)
		}
		s.addImmediate(s.offsets, 4*entryGroupSize)
		s.addImmediate(s.weights, 4*entryGroupSize)
		s.decrementAndJumpIfNonzero(counter, start)
		emitEpilogue()
		s.defineLabel(end)
		s.addImmediate(s.groupCounts, 4)
		s.addImmediate(s.moments, 2*vectorBytes)
	})
}

// emitSumSparse emits moments[region] += Σ weight·activation, Σ weight·activation².
func emitSumSparse(r *routine) {
	s, sums := newSparseRoutine(r), r.allocateVectors(4) // Even and odd entries have their own pair.
	s.emitRegionLoop(func() { r.setZeros(sums) }, func(entry int) {
		sum, squareSum := sums[entry%2*2], sums[entry%2*2+1]
		r.apply(multiply, s.weight, s.weight, s.activation)
		r.apply(add, sum, sum, s.weight)
		r.multiplyAdd(squareSum, s.weight, s.activation)
	}, func() {
		for i := range 2 {
			moment := address{base: s.moments, displacement: i * vectorBytes}
			r.load(s.value, moment)
			r.apply(add, sums[i], sums[i], sums[i+2])
			r.apply(add, s.value, s.value, sums[i])
			r.store(moment, s.value)
		}
	})
}

// emitSpreadSparse emits gradients[sample] += weight·(shift + scale·activation), with a region's shift and scale in moments.
func emitSpreadSparse(r *routine) {
	s, gradients, shift, scale := newSparseRoutine(r), r.loadArgument("gradients"), r.allocateVector(), r.allocateVector()
	s.emitRegionLoop(func() {
		r.load(shift, address{base: s.moments})
		r.load(scale, address{base: s.moments, displacement: vectorBytes})
	}, func(int) {
		r.move(s.value, shift)
		r.multiplyAdd(s.value, s.activation, scale)
		r.load(s.activation, address{base: gradients, index: s.offset})
		r.multiplyAdd(s.activation, s.value, s.weight)
		r.store(address{base: gradients, index: s.offset}, s.activation)
	}, func() {})
}

var compressArguments = argumentsType{
	name: "compressArguments", pointers: []string{"vectors", "laneOffsets", "offsets", "weights"}, integers: []string{"vectorCount", "entryCount"},
}

// emitCompress stores the nonzero lanes of vectors and their offsets from index entryCount on, and updates entryCount.
// It writes up to 16 entries past the end. Only AVX-512 has the instruction for it.
func (x avx512) emitCompress(r *routine) {
	const notEqualPredicate = 0x04 // _CMP_NEQ_UQ
	vectors, offsets, weights := r.loadArgument("vectors"), r.loadArgument("offsets"), r.loadArgument("weights")
	count, scratch := x86Registers[r.loadArgument("entryCount")], r.loadArgument("laneOffsets")
	laneOffsets, step, zero, value := r.allocateVector(), r.allocateVector(), r.allocateVector(), r.allocateVector()
	r.load(laneOffsets, address{base: scratch})
	r.broadcast(step, address{base: scratch, displacement: vectorBytes})
	r.setZero(zero)
	r.emitLoop("vectorCount", func() {
		r.load(value, address{base: vectors})
		x.VCMPPS(operand.U8(notEqualPredicate), x.getVector(zero), x.getVector(value), reg.K1)
		storeSelected := func(base register, source vector) {
			x.VCOMPRESSPS_Z(x.getVector(source), reg.K1, reg.Z31)
			x.VMOVUPS(reg.Z31, operand.Mem{Base: x86Registers[base], Index: count, Scale: 4})
		}
		storeSelected(weights, value)
		storeSelected(offsets, laneOffsets)
		x.KMOVW(reg.K1, x86Registers[scratch].(reg.GP).As32())
		x.POPCNTQ(x86Registers[scratch], x86Registers[scratch])
		x.ADDQ(x86Registers[scratch], count)
		x.VPADDD(x.getVector(step), x.getVector(laneOffsets), x.getVector(laneOffsets))
		r.addImmediate(vectors, vectorBytes)
	})
	x.MOVQ(count, getMemory(r.getArgument("entryCount")))
}
