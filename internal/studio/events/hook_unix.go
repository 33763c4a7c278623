//go:build !windows

package events

import (
	"context"
	"os/exec"
	"syscall"
)

// newShellProcess returns a process that runs command. The end of ctx also kills the processes that it has started.
func newShellProcess(ctx context.Context, command string) *exec.Cmd {
	process := exec.CommandContext(ctx, "/bin/sh", "-c", command)
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	process.Cancel = func() error { return syscall.Kill(-process.Process.Pid, syscall.SIGKILL) }
	return process
}
