package process

import (
	"os"
	"syscall"
)

func newProcessAttributes() *syscall.SysProcAttr {
	return nil
}

func getPeakRSSBytes(state *os.ProcessState) int64 {
	return state.SysUsage().(*syscall.Rusage).Maxrss
}

func readRunningPeakRSSBytes(*os.Process) int64 { return 0 }

// setPaused does not wait, because macOS suspends the whole task when it delivers SIGSTOP.
func setPaused(child *os.Process, isPaused bool) error {
	if isPaused {
		return child.Signal(syscall.SIGSTOP)
	}
	return child.Signal(syscall.SIGCONT)
}
