package demo

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/sketchmix/sketchmix/internal/common/clock"
	"github.com/sketchmix/sketchmix/internal/lab/sim/consortium"
)

const (
	// restartDelay is long enough for the dashboard to show the process as down.
	restartDelay      = 10 * time.Second
	exitCheckInterval = 100 * time.Millisecond
)

// superviseMember starts the member's process again whenever it has exited, until ctx ends. describeStart returns
// further text about a new start, once the process is ready.
func superviseMember(ctx context.Context, output io.Writer, member *consortium.Member, describeStart func() (string, error)) {
	for isStarting := false; clock.Sleep(ctx, exitCheckInterval) == nil; {
		if processID := member.GetProcessID(); processID == 0 {
			fmt.Fprintf(output, "%s has exited, and restarts in %s.\n", member.Name, restartDelay)
			if clock.Sleep(ctx, restartDelay) != nil {
				return
			}
			if err := member.Restart(); err != nil {
				fmt.Fprintln(output, err)
			}
			isStarting = true
		} else if isStarting {
			if text, err := describeStart(); err == nil {
				fmt.Fprintf(output, "%s runs again as process %d.%s\n", member.Name, processID, text)
				isStarting = false
			}
		}
	}
}
