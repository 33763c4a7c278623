//go:build !amd64 && !arm64

package kernel

import "unsafe"

func getSupportedInstructionSets() []*instructionSet { return nil }

func callRoutine(routine, unsafe.Pointer) {
	panic("kernel: callRoutine on an architecture without assembly")
}
