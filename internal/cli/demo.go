package cli

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/lab/sim/demo"
)

func newDemoCommand() *cobra.Command {
	var config demo.Config
	var servesPages, isQuick bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Blend three studios' styles on this machine",
		Long: "Start 3 coordinator nodes and 3 studios on loopback, and train three mixes of 16 pixels while the leader crashes and a\n" +
			"studio is paused. Then verify the history, and write " + demo.SheetName + " with photos, each studio's own style and the blends.\n" +
			"With --serve, the studios learn at 256 pixels and keep running, and their pages draw the photos that you drop on them.",
		Example: "  sketchmix demo --output demo-output\n  sketchmix demo --serve",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			config.Output = getProgressOutput(command)
			if config.Executable, err = os.Executable(); err != nil {
				return err
			}
			if servesPages {
				return demo.Serve(command.Context(), config, isQuick)
			} else if isQuick {
				return errors.New("--quick needs --serve")
			}
			sheetPath, err := demo.Run(command.Context(), config)
			if err != nil || !isJSONRequested(command) {
				return err
			}
			return writeJSON(command.OutOrStdout(), outcome{"output_directory": config.OutputDirectory, "sheet": sheetPath})
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.OutputDirectory, "output", "demo-output", "`directory` for the sheet, the report, the history and the logs")
	flags.BoolVar(&servesPages, "serve", false, "keep running, and print the links of the designers' pages and the dashboard")
	flags.BoolVar(&isQuick, "quick", false, "with --serve, learn at 16 pixels, which takes seconds but cannot draw real photos")
	return addOutcomeFlag(command)
}
