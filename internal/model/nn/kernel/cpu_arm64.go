package kernel

// getSupportedInstructionSets returns NEON, which every arm64 processor has.
func getSupportedInstructionSets() []*instructionSet { return []*instructionSet{&instructionSetNEON} }
