package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// outcome is the JSON form of the confirmation that an administrator's command prints.
type outcome = map[string]any

// addOutcomeFlag adds --json, which printOutcome reads.
func addOutcomeFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool("json", false, "print JSON")
	return command
}

func isJSONRequested(command *cobra.Command) bool {
	return command.Flag("json").Value.String() == "true"
}

// printOutcome prints value with --json, and otherwise lines.
func printOutcome(command *cobra.Command, value outcome, lines ...string) error {
	if isJSONRequested(command) {
		return writeJSON(command.OutOrStdout(), value)
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), strings.Join(lines, "\n"))
	return err
}
