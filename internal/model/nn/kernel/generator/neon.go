package main

import (
	"fmt"
	"strings"
)

const (
	neonScratchRegister = "R15"
	neonScratchVector   = vector(31)
)

// encoding is an A64 instruction on four floats that the Go assembler lacks, with its register fields set to 0.
type encoding struct {
	mnemonic string
	word     uint32
}

var (
	neonOperations = map[operation]encoding{
		add: {"FADD", 0x4e20d400}, subtract: {"FSUB", 0x4ea0d400}, multiply: {"FMUL", 0x6e20dc00},
		divide: {"FDIV", 0x6e20fc00}, maximum: {"FMAX", 0x4e20f400}, minimum: {"FMIN", 0x4ea0f400},
	}
	neonSquareRoot    = encoding{"FSQRT", 0x6ea1f800}
	neonIsNotPositive = encoding{"FCMLE", 0x6ea0d800}
)

// neon writes arm64 assembly as text, because avo supports only x86.
type neon struct{ strings.Builder }

func newNEON() *neon {
	n := new(neon)
	n.WriteString("#include \"textflag.h\"\n")
	return n
}

func (*neon) getTarget() target {
	return target{
		name: "NEON", laneCount: 4, vectorCount: int(neonScratchVector),
		tileRowCount: 6, maxTileWidth: 4,
	}
}

func (n *neon) emitLine(format string, values ...any) { fmt.Fprintf(n, "\t"+format+"\n", values...) }

// emitEncoded emits an instruction with the operands destination, first source and, if present, second source.
func (n *neon) emitEncoded(instruction encoding, operands ...vector) {
	word, names := instruction.word, make([]string, len(operands))
	for i, operand := range operands {
		word, names[i] = word|uint32(operand)<<[]int{0, 5, 16}[i], fmt.Sprintf("V%d.4S", operand)
	}
	n.emitLine("WORD $0x%08x // %s %s", word, instruction.mnemonic, strings.Join(names, ", "))
}

// resolveAddress returns a memory operand of the form displacement(register). It adds an index in the scratch register.
func (n *neon) resolveAddress(source address) string {
	if source.index == argumentsRegister {
		return fmt.Sprintf("%d(R%d)", source.displacement, source.base)
	}
	n.emitLine("ADD R%d, R%d, %s", source.index, source.base, neonScratchRegister)
	return fmt.Sprintf("%d(%s)", source.displacement, neonScratchRegister)
}

func (n *neon) beginRoutine(name string) {
	fmt.Fprintf(n, "\nTEXT ·%s(SB), NOSPLIT, $0-8\n", name)
	n.emitLine("MOVD arguments+0(FP), R%d", argumentsRegister)
}

func (n *neon) endRoutine() { n.emitLine("RET") }

func (n *neon) loadInteger(destination register, source address) {
	n.emitLine("MOVD %s, R%d", n.resolveAddress(source), destination)
}

func (n *neon) loadUint32(destination register, source address) {
	n.emitLine("MOVWU %s, R%d", n.resolveAddress(source), destination)
}

func (n *neon) loadInt32(destination register, source address) {
	n.emitLine("MOVW %s, R%d", n.resolveAddress(source), destination)
}

func (n *neon) loadOffset(destination register, source address, fallback register) {
	n.loadInt32(destination, source)
	n.emitLine("CMP $0, R%d", destination)
	n.emitLine("CSEL LT, R%d, R%d, R%[2]d", fallback, destination)
}

func (n *neon) addInteger(destination register, source address) {
	n.emitLine("MOVD %s, %s", n.resolveAddress(source), neonScratchRegister)
	n.emitLine("ADD %s, R%d", neonScratchRegister, destination)
}

func (n *neon) subtractInteger(destination register, source address) {
	n.emitLine("MOVD %s, %s", n.resolveAddress(source), neonScratchRegister)
	n.emitLine("SUB %s, R%d", neonScratchRegister, destination)
}

func (n *neon) moveRegister(destination, source register) {
	n.emitLine("MOVD R%d, R%d", source, destination)
}

func (n *neon) storeInteger(destination address, source register) {
	n.emitLine("MOVD R%d, %s", source, n.resolveAddress(destination))
}

func (n *neon) andRegister(destination, source register) {
	n.emitLine("AND R%d, R%d", source, destination)
}

func (n *neon) addRegister(destination, source register) {
	n.emitLine("ADD R%d, R%d", source, destination)
}

func (n *neon) addImmediate(destination register, value int) {
	if value < 0 {
		n.emitLine("SUB $%d, R%d", -value, destination)
	} else {
		n.emitLine("ADD $%d, R%d", value, destination)
	}
}

func (n *neon) defineLabel(label string) { n.WriteString(label + ":\n") }

func (n *neon) emitJump(label string) { n.emitLine("B %s", label) }

func (n *neon) jumpIfLess(value register, limit int, label string) {
	n.emitLine("CMP $%d, R%d", limit, value)
	n.emitLine("BLT %s", label)
}

func (n *neon) jumpIfAtLeast(value register, limit int, label string) {
	n.emitLine("CMP $%d, R%d", limit, value)
	n.emitLine("BGE %s", label)
}

func (n *neon) decrementAndJumpIfNonzero(counter register, label string) {
	n.emitLine("SUBS $1, R%d", counter)
	n.emitLine("BNE %s", label)
}

func (n *neon) emitLoad(destination vector, source address) {
	n.emitLine("FMOVQ %s, F%d", n.resolveAddress(source), destination)
}

var neonMovesByLaneCount = map[int]string{1: "FMOVS", 4: "FMOVQ"}

func (n *neon) loadLanes(destination vector, source address, laneCount int) {
	n.emitLine("%s %s, F%d", neonMovesByLaneCount[laneCount], n.resolveAddress(source), destination)
}

func (n *neon) storeLanes(destination address, source vector, laneCount int) {
	n.emitLine("%s F%d, %s", neonMovesByLaneCount[laneCount], source, n.resolveAddress(destination))
}

func (n *neon) loadBytes(destination vector, source address) {
	n.emitLine("FMOVS %s, F%d", n.resolveAddress(source), destination)
	n.emitLine("VUXTL V%d.B8, V%[1]d.H8", destination)
	n.emitLine("VUXTL V%d.H4, V%[1]d.S4", destination)
	n.emitEncoded(encoding{"UCVTF", 0x6e21d800}, destination, destination)
}

func (n *neon) emitBroadcast(destination vector, source address) {
	memory := n.resolveAddress(source)
	if source.displacement != 0 { // LD1R takes no displacement.
		n.emitLine("MOVD $%s, %s", memory, neonScratchRegister)
		memory = "(" + neonScratchRegister + ")"
	}
	n.emitLine("VLD1R %s, [V%d.S4]", memory, destination)
}

func (n *neon) emitStore(destination address, source vector) {
	n.emitLine("FMOVQ F%d, %s", source, n.resolveAddress(destination))
}

func (n *neon) emitMove(destination, source vector) {
	n.emitLine("VMOV V%d.B16, V%d.B16", source, destination)
}

func (n *neon) setZero(destination vector) { n.emitLine("VMOVI $0, V%d.B16", destination) }

func (n *neon) emitOperation(kind operation, destination, left, right vector) {
	n.emitEncoded(neonOperations[kind], destination, left, right)
}

func (n *neon) multiplyAdd(accumulator, left, right vector) {
	n.emitLine("VFMLA V%d.S4, V%d.S4, V%d.S4", right, left, accumulator)
}

func (n *neon) multiplyAddBroadcast(accumulators []vector, source address, rights []vector, scratch vector) {
	n.emitBroadcast(scratch, source)
	for i, right := range rights {
		n.multiplyAdd(accumulators[i], scratch, right)
	}
}

func (n *neon) multiplySubtract(accumulator, left, right vector) {
	n.emitLine("VFMLS V%d.S4, V%d.S4, V%d.S4", right, left, accumulator)
}

func (n *neon) computeSquareRoot(destination, source vector) {
	n.emitEncoded(neonSquareRoot, destination, source)
}

func (n *neon) scaleWhereNotPositive(value, factor, condition vector) {
	n.emitEncoded(neonIsNotPositive, condition, condition)
	n.emitOperation(multiply, neonScratchVector, value, factor)
	n.emitLine("VBIT V%d.B16, V%d.B16, V%d.B16", condition, neonScratchVector, value)
}

func (n *neon) emitDeinterleave(left, right vector) {
	n.emitLine("VUZP1 V%d.S4, V%d.S4, V%d.S4", right, left, neonScratchVector)
	n.emitLine("VUZP2 V%d.S4, V%d.S4, V%[1]d.S4", right, left)
	n.emitMove(left, neonScratchVector)
}

func (n *neon) emitInterleave(left, right vector) {
	n.emitLine("VZIP1 V%d.S4, V%d.S4, V%d.S4", right, left, neonScratchVector)
	n.emitLine("VZIP2 V%d.S4, V%d.S4, V%[1]d.S4", right, left)
	n.emitMove(left, neonScratchVector)
}

func (*neon) prepareShuffles() {}
