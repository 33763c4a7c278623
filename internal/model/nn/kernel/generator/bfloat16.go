package main

import (
	"github.com/mmcloughlin/avo/ir"
	"github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// evexInstruction is a 512-bit instruction in the opcode map 0F38 that the Go assembler lacks.
type evexInstruction struct {
	mnemonic       string
	prefix, opcode uint32 // prefix is the field pp.
}

var (
	dotProductOfPairs = evexInstruction{"VDPBF16PS", 2, 0x52}
	convertTwoVectors = evexInstruction{"VCVTNE2PS2BF16", 3, 0x72}
)

func (x avx512) emitData(directive string, value operand.Op) {
	x.Instruction(&ir.Instruction{Opcode: directive, Operands: []operand.Op{value}})
}

// emitEVEX emits the prefix, the opcode and the ModRM byte. extension holds the bits X and B, and modRM the fields mod and r/m.
func (x avx512) emitEVEX(instruction evexInstruction, destination, first vector, extension, broadcast, modRM uint32) {
	d, f := uint32(destination), uint32(first)
	p0 := (d>>3&1<<7 | extension<<5 | d>>4<<4) ^ 0xf0 | 2
	p1 := (f&15^15)<<3 | 4 | instruction.prefix
	p2 := 0x40 | broadcast<<4 | (f>>4^1)<<3
	x.emitData("LONG", operand.U32(0x62|p0<<8|p1<<16|p2<<24))
	x.emitData("WORD", operand.U16(instruction.opcode|(modRM|d&7<<3)<<8))
}

func (x avx512) emitWithRegisters(instruction evexInstruction, destination, first, second vector) {
	x.Commentf("%s Z%d, Z%d, Z%d", instruction.mnemonic, second, first, destination)
	x.emitEVEX(instruction, destination, first, uint32(second)>>3, 0, 0xc0|uint32(second)&7)
}

// accumulatePairs is the accumulateFunction for operands whose elements are pairs of bfloat16 values.
func (x avx512) accumulatePairs(accumulators []vector, source address, rights []vector, scratch vector) {
	if len(rights) > 1 {
		x.emitBroadcast(scratch, source)
		for i, right := range rights {
			x.emitWithRegisters(dotProductOfPairs, accumulators[i], right, scratch)
		}
		return
	}
	getNumber := func(index register) uint32 { return uint32(x86Registers[index].(reg.Physical).PhysicalIndex()) }
	base, index := getNumber(source.base), getNumber(source.index)
	x.Commentf("%s.BCST %s, Z%d, Z%d", dotProductOfPairs.mnemonic, getMemory(source).Asm(), rights[0], accumulators[0])
	x.emitEVEX(dotProductOfPairs, accumulators[0], rights[0], index>>3<<1|base>>3, 1, 0x44)
	x.emitData("WORD", operand.U16(index&7<<3|base&7)) // The SIB byte and a displacement of 0.
}

// bfloat16Kernels exist only for AVX-512.
var bfloat16Kernels = []elementwiseKernel{
	{"PackAdjacent", 2, 0, func(e element) {
		x, source := e.backend.(avx512), getMemory(e.operands[1])
		source.Scale = 2
		emit, lanes := x.selectMove(e.x, min(2*e.laneCount, x.getTarget().laneCount))
		if emit(source, lanes); e.laneCount == x.getTarget().laneCount {
			x.VMOVUPS(source.Offset(e.getVectorBytes()), x.getVector(e.y))
		}
		x.emitWithRegisters(convertTwoVectors, e.x, e.y, e.x)
		e.emitStore(e.operands[0], e.x)
	}},
	{"PackOperands", 3, 2, func(e element) {
		const firstAndSecondOrThird = 0xea // A truth table of VPTERNLOGD.
		x := e.backend.(avx512)
		low, high := x.getVector(e.readOperand(e.x, 1)), x.getVector(e.readOperand(e.y, 2))
		x.VPADDD(low, x.getVector(e.constants[0]), low)
		x.VPADDD(high, x.getVector(e.constants[0]), high)
		x.VPSRLD(operand.U8(16), low, low)
		x.VPTERNLOGD(operand.U8(firstAndSecondOrThird), low, x.getVector(e.constants[1]), high)
		e.emitStore(e.operands[0], e.y)
	}},
}
