package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/lab/sim/demo"
)

func newDemoCommand() *cobra.Command {
	var config demo.Config
	command := &cobra.Command{
		Use:   "demo",
		Short: "Blend three studios' styles on this machine, through a leader failure",
		Long: "Start 3 coordinator nodes and 3 studios on loopback, train three mixes, kill the leader in the middle of a round,\n" +
			"verify the history, and write " + demo.SheetName + " with photos, each studio's own style and the blends.",
		Example: "  sketchmix demo --output demo-output\n  sketchmix demo --serve",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config.Output = getProgressOutput(command)
			if config.Executable, err = os.Executable(); err != nil {
				return err
			}
			sheetPath, err := demo.Run(command.Context(), config)
			if err != nil || !isJSONRequested(command) {
				return err
			}
			return writeJSON(command.OutOrStdout(), outcome{"output_directory": config.OutputDirectory, "sheet": sheetPath})
		},
	}
	command.Flags().StringVar(&config.OutputDirectory, "output", "demo-output", "`directory` for the sheet, the report, the history and the logs")
	command.Flags().BoolVar(&config.ServesPages, "serve", false,
		"instead of verifying the history, keep running and print the links of the designer's page and the dashboard")
	return addOutcomeFlag(command)
}
