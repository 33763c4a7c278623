//go:build unix

package executor

import "golang.org/x/sys/unix"

// trainingNiceness gives training about a tenth of a core that an interactive program also needs.
const trainingNiceness = 10

// lowerThreadPriority affects the calling thread on Linux, and the whole process on other systems.
func lowerThreadPriority() {
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, trainingNiceness) // It fails only if the priority is lower already.
}
