package cli

import "github.com/spf13/cobra"

func newCoordinatorCommand() *cobra.Command {
	return newGroupCommand("coordinator", "Run a coordinator node",
		"  sketchmix coordinator run --home consortium/node-1",
		// One line per command.
		newCoordinatorRunCommand(),
	)
}
