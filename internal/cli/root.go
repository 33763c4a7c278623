// Package cli defines the sketchmix commands, one per file.
package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Run executes the command that arguments name and returns the process's exit code.
func Run(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	root := newRootCommand()
	root.SetArgs(arguments)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "sketchmix:", err)
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "sketchmix",
		Short:         "Train sketch generators across studios while the drawings stay on each studio's machines",
		Example:       "  sketchmix demo",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		// One line per command.
		newDatasetCommand(),
	)
	return root
}

func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
