package cli

import "github.com/spf13/cobra"

func newDatasetCommand() *cobra.Command {
	return newGroupCommand("dataset", "Inspect a studio's photo/sketch pairs", "  sketchmix dataset check ~/pairs",
		newDatasetCheckCommand(), newDatasetGenerateCommand())
}
