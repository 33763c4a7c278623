//go:build !linux && !darwin

package process

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

func newProcessAttributes() *syscall.SysProcAttr {
	return nil
}

// getPeakRSSBytes returns 0, because the exit status of this platform does not include it.
func getPeakRSSBytes(*os.ProcessState) int64 {
	return 0
}

func readRunningPeakRSSBytes(*os.Process) int64 { return 0 }

func setPaused(_ *os.Process, isPaused bool) error {
	if !isPaused {
		return nil
	}
	return fmt.Errorf("%w: the pause and rollback faults need Linux or macOS", errors.ErrUnsupported)
}
