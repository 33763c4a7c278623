package kernel

import "golang.org/x/sys/cpu"

// getSupportedInstructionSets returns the fastest first. GODEBUG=cpu.avx512f=off and cpu.avx2=off remove entries.
func getSupportedInstructionSets() []*instructionSet {
	var sets []*instructionSet
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512DQ {
		sets = append(sets, &instructionSetAVX512)
	}
	if cpu.X86.HasAVX2 && cpu.X86.HasFMA {
		sets = append(sets, &instructionSetAVX2)
	}
	return sets
}
