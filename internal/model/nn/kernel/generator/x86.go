package main

import (
	"slices"

	"github.com/mmcloughlin/avo/attr"
	"github.com/mmcloughlin/avo/build"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

var x86Registers = [registerCount]reg.Register{
	reg.RAX, reg.RBX, reg.RCX, reg.RDX, reg.RSI, reg.RDI, reg.R8, reg.R9, reg.R10, reg.R11, reg.R12, reg.R13, reg.R14, reg.R15,
}

const (
	notGreaterPredicate = 0x1a // _CMP_NGT_UQ
	orderQuarters0213   = 0xd8
)

// x86 holds the instructions that AVX2 and AVX-512 have in common.
type x86 struct {
	*build.Context
	width reg.Spec
}

func (x x86) getVector(index vector) reg.Register {
	return reg.Vector.Lookup(reg.Index(index), x.width)
}

func getMemory(source address) operand.Mem {
	memory := operand.Mem{Base: x86Registers[source.base], Disp: source.displacement}
	if source.index != argumentsRegister {
		memory.Index, memory.Scale = x86Registers[source.index], 1
	}
	return memory
}

func (x x86) beginRoutine(name string) {
	x.Function(name)
	x.Attributes(attr.NOSPLIT)
	x.SignatureExpr("func(arguments *byte)")
	x.Load(x.Param("arguments"), x86Registers[argumentsRegister])
}

func (x x86) endRoutine() {
	x.VZEROUPPER()
	x.RET()
}

func (x x86) loadInteger(destination register, source address) {
	x.MOVQ(getMemory(source), x86Registers[destination])
}

func (x x86) loadUint32(destination register, source address) {
	x.MOVL(getMemory(source), x86Registers[destination].(reg.GP).As32())
}

func (x x86) loadInt32(destination register, source address) {
	x.MOVLQSX(getMemory(source), x86Registers[destination])
}

func (x x86) loadOffset(destination register, source address, fallback register) {
	x.loadInt32(destination, source)
	x.TESTQ(x86Registers[destination], x86Registers[destination])
	x.CMOVQLT(x86Registers[fallback], x86Registers[destination])
}

func (x x86) addInteger(destination register, source address) {
	x.ADDQ(getMemory(source), x86Registers[destination])
}

func (x x86) subtractInteger(destination register, source address) {
	x.SUBQ(getMemory(source), x86Registers[destination])
}

func (x x86) moveRegister(destination, source register) {
	x.MOVQ(x86Registers[source], x86Registers[destination])
}

func (x x86) storeInteger(destination address, source register) {
	x.MOVQ(x86Registers[source], getMemory(destination))
}

func (x x86) andRegister(destination, source register) {
	x.ANDQ(x86Registers[source], x86Registers[destination])
}

func (x x86) addRegister(destination, source register) {
	x.ADDQ(x86Registers[source], x86Registers[destination])
}

func (x x86) addImmediate(destination register, value int) {
	x.ADDQ(operand.I32(value), x86Registers[destination])
}

func (x x86) defineLabel(label string) { x.Label(label) }

func (x x86) emitJump(label string) { x.JMP(operand.LabelRef(label)) }

func (x x86) jumpIfLess(value register, limit int, label string) {
	x.CMPQ(x86Registers[value], operand.I32(limit))
	x.JL(operand.LabelRef(label))
}

func (x x86) jumpIfAtLeast(value register, limit int, label string) {
	x.CMPQ(x86Registers[value], operand.I32(limit))
	x.JGE(operand.LabelRef(label))
}

func (x x86) decrementAndJumpIfNonzero(counter register, label string) {
	x.DECQ(x86Registers[counter])
	x.JNZ(operand.LabelRef(label))
}

func (x x86) emitLoad(destination vector, source address) {
	x.VMOVUPS(getMemory(source), x.getVector(destination))
}

// selectMove returns the instruction and the register that move laneCount lanes of index.
func (x x86) selectMove(index vector, laneCount int) (func(...operand.Op), reg.Register) {
	emit, isScalar := map[int]func(...operand.Op){1: x.VMOVSS, 2: x.VMOVSD}[laneCount]
	if !isScalar {
		emit = x.VMOVUPS
	}
	return emit, reg.Vector.Lookup(reg.Index(index), map[int]reg.Spec{4: reg.S128, 8: reg.S256, 16: reg.S512}[max(laneCount, 4)])
}

func (x x86) loadLanes(destination vector, source address, laneCount int) {
	emit, lanes := x.selectMove(destination, laneCount)
	emit(getMemory(source), lanes)
}

func (x x86) storeLanes(destination address, source vector, laneCount int) {
	emit, lanes := x.selectMove(source, laneCount)
	emit(lanes, getMemory(destination))
}

func (x x86) loadBytes(destination vector, source address) {
	x.VPMOVZXBD(getMemory(source), x.getVector(destination))
	x.VCVTDQ2PS(x.getVector(destination), x.getVector(destination))
}

func (x x86) emitBroadcast(destination vector, source address) {
	x.VBROADCASTSS(getMemory(source), x.getVector(destination))
}

func (x x86) emitStore(destination address, source vector) {
	x.VMOVUPS(x.getVector(source), getMemory(destination))
}

func (x x86) emitMove(destination, source vector) {
	x.VMOVAPS(x.getVector(source), x.getVector(destination))
}

func (x x86) setZero(destination vector) {
	zeroed := x.getVector(destination)
	x.VXORPS(zeroed, zeroed, zeroed)
}

func (x x86) emitOperation(kind operation, destination, left, right vector) {
	emit := map[operation]func(...operand.Op){
		add: x.VADDPS, subtract: x.VSUBPS, multiply: x.VMULPS, divide: x.VDIVPS, maximum: x.VMAXPS, minimum: x.VMINPS,
	}[kind]
	emit(x.getVector(right), x.getVector(left), x.getVector(destination))
}

func (x x86) multiplyAdd(accumulator, left, right vector) {
	x.VFMADD231PS(x.getVector(right), x.getVector(left), x.getVector(accumulator))
}

func (x x86) multiplyAddBroadcast(accumulators []vector, source address, rights []vector, scratch vector) {
	x.emitBroadcast(scratch, source)
	for i, right := range rights {
		x.multiplyAdd(accumulators[i], scratch, right)
	}
}

func (x x86) multiplySubtract(accumulator, left, right vector) {
	x.VFNMADD231PS(x.getVector(right), x.getVector(left), x.getVector(accumulator))
}

func (x x86) computeSquareRoot(destination, source vector) {
	x.VSQRTPS(x.getVector(source), x.getVector(destination))
}

// avx512 reserves Z29 and Z30 for the indices of shuffles, and Z31 as a scratch register.
type avx512 struct {
	x86
	pairIndices operand.Mem
}

func newAVX512(context *build.Context) avx512 {
	context.StaticGlobal("pairIndices")
	context.DataAttributes(attr.RODATA | attr.NOPTR)
	for parity := range 2 {
		for lane := range 16 {
			context.AppendDatum(operand.U32(2*lane + parity))
		}
	}
	return avx512{x86{context, reg.S512}, operand.NewDataAddr(operand.NewStaticSymbol("pairIndices"), 0)}
}

func (avx512) getTarget() target {
	return target{
		name: "AVX512", laneCount: 16, vectorCount: 29,
		tileRowCount: 8, maxTileWidth: 3,
	}
}

func (x avx512) multiplyAddBroadcast(accumulators []vector, source address, rights []vector, scratch vector) {
	if len(rights) > 1 {
		x.x86.multiplyAddBroadcast(accumulators, source, rights, scratch)
		return
	}
	x.VFMADD231PS_BCST(getMemory(source), x.getVector(rights[0]), x.getVector(accumulators[0]))
}

func (x avx512) scaleWhereNotPositive(value, factor, condition vector) {
	x.VXORPS(reg.Z31, reg.Z31, reg.Z31)
	x.VCMPPS(operand.U8(notGreaterPredicate), reg.Z31, x.getVector(condition), reg.K1)
	x.VMULPS(x.getVector(factor), x.getVector(value), reg.K1, x.getVector(value))
}

func (x avx512) prepareShuffles() {
	x.VMOVUPS(x.pairIndices, reg.Z29)
	x.VMOVUPS(x.pairIndices.Offset(64), reg.Z30)
}

func (x avx512) emitDeinterleave(left, right vector) {
	x.VMOVAPS(x.getVector(left), reg.Z31)
	x.VPERMT2PS(x.getVector(right), reg.Z29, x.getVector(left))
	x.VPERMT2PS(x.getVector(right), reg.Z30, reg.Z31)
	x.VMOVAPS(reg.Z31, x.getVector(right))
}

// avx2 uses Y15 as a scratch register in scaleWhereNotPositive and deinterleave. Registers are allocated from Y0 upwards,
// and the routines that call those need fewer than 16.
type avx2 struct{ x86 }

func newAVX2(context *build.Context) avx2 { return avx2{x86{context, reg.S256}} }

func (avx2) getTarget() target {
	return target{
		name: "AVX2", laneCount: 8, vectorCount: 16,
		tileRowCount: 6, maxTileWidth: 2,
	}
}

func (x avx2) scaleWhereNotPositive(value, factor, condition vector) {
	checkScratchIsFree(value, factor, condition)
	x.VXORPS(reg.Y15, reg.Y15, reg.Y15)
	x.VCMPPS(operand.U8(notGreaterPredicate), reg.Y15, x.getVector(condition), x.getVector(condition))
	x.VMULPS(x.getVector(factor), x.getVector(value), reg.Y15)
	x.VBLENDVPS(x.getVector(condition), reg.Y15, x.getVector(value), x.getVector(value))
}

func checkScratchIsFree(operands ...vector) {
	if slices.Contains(operands, 15) {
		panic("an operand is in the scratch register Y15")
	}
}

func (avx2) prepareShuffles() {}

func (x avx2) emitDeinterleave(left, right vector) {
	const selectEvenLanes, selectOddLanes = 0x88, 0xdd
	checkScratchIsFree(left, right)
	x.VSHUFPS(operand.U8(selectEvenLanes), x.getVector(right), x.getVector(left), reg.Y15)
	x.VSHUFPS(operand.U8(selectOddLanes), x.getVector(right), x.getVector(left), x.getVector(right))
	x.VPERMPD(operand.U8(orderQuarters0213), reg.Y15, x.getVector(left))
	x.VPERMPD(operand.U8(orderQuarters0213), x.getVector(right), x.getVector(right))
}

func (x avx2) emitInterleave(left, right vector) {
	const selectLowHalves, selectHighHalves = 0x20, 0x31
	checkScratchIsFree(left, right)
	x.VUNPCKLPS(x.getVector(right), x.getVector(left), reg.Y15)
	x.VUNPCKHPS(x.getVector(right), x.getVector(left), x.getVector(right))
	x.VPERM2F128(operand.U8(selectLowHalves), x.getVector(right), reg.Y15, x.getVector(left))
	x.VPERM2F128(operand.U8(selectHighHalves), x.getVector(right), reg.Y15, x.getVector(right))
}
