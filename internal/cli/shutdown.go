package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

// shutdownTimeout exceeds every bounded wait of a normal shutdown, and is below the 30 s after which Kubernetes sends SIGKILL.
const shutdownTimeout = 25 * time.Second

// runWithShutdownTimeout returns the result of run, or an error if run has not returned shutdownTimeout after the end of
// ctx. A system call on a stalled network file system, or on a FIFO without a reader, cannot be cancelled. Exiting
// during one is safe, because all stored formats withstand a crash.
func runWithShutdownTimeout(ctx context.Context, run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(shutdownTimeout):
		return fmt.Errorf("the shutdown has not finished within %s: check for a file system that does not respond",
			shutdownTimeout)
	}
}

// limitShutdownTime applies runWithShutdownTimeout to command and its subcommands.
func limitShutdownTime(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(_ *cobra.Command, arguments []string) error {
			return runWithShutdownTimeout(command.Context(), func() error { return run(command, arguments) })
		}
	}
	for _, subcommand := range command.Commands() {
		limitShutdownTime(subcommand)
	}
}
