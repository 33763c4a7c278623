package events

import (
	"context"
	"os/exec"
	"strconv"
)

// newShellProcess returns a process that runs command. The end of ctx also kills the processes that it has started.
func newShellProcess(ctx context.Context, command string) *exec.Cmd {
	process := exec.CommandContext(ctx, "powershell", "-NoProfile", "-Command", command)
	process.Cancel = func() error {
		return exec.CommandContext(context.WithoutCancel(ctx), "taskkill", "/T", "/F", "/PID", strconv.Itoa(process.Process.Pid)).Run()
	}
	return process
}
