package process

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
)

// stopTimeout bounds the wait for a thread that is in an uninterruptible system call, such as fsync.
const stopTimeout = time.Minute

// newProcessAttributes makes the kernel kill the child when the simulator dies. The child gets its own process
// group, because the kernel sends SIGHUP to a whole group that has a paused member when its shell exits.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// readRunningPeakRSSBytes returns 0 for a process that has exited.
func readRunningPeakRSSBytes(child *os.Process) int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", child.Pid))
	_, value, _ := bytes.Cut(status, []byte("VmHWM:"))
	var sizeKiB int64
	_, _ = fmt.Sscan(string(value), &sizeKiB)
	return sizeKiB << 10
}

// getPeakRSSBytes returns 0, because the exit status on Linux includes the memory of the parent at the fork.
func getPeakRSSBytes(*os.ProcessState) int64 { return 0 }

func setPaused(child *os.Process, isPaused bool) error {
	if !isPaused {
		return child.Signal(syscall.SIGCONT)
	}
	if err := child.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	return clock.RetryUntilSuccess(ctx, time.Millisecond, func() error {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", child.Pid))
		for _, path := range paths {
			// The thread's state follows the parenthesized command name. An unreadable file is an exited thread.
			if content, readErr := os.ReadFile(path); readErr == nil && !bytes.Contains(content, []byte(") T ")) {
				return fmt.Errorf("%s reports a thread that has not stopped", path)
			}
		}
		return err
	})
}
