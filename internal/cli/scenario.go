package cli

import (
	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

func newScenarioCommand() *cobra.Command {
	const example = "  sketchmix scenario generate --seed 11 --studios 40 --mixes 300 > peak-11.json"
	var config scenario.GeneratorConfig
	generate := &cobra.Command{
		Use:     "generate",
		Short:   "Print a random scenario, as JSON, in which a few studios are far busier than the rest",
		Example: example,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			generated, err := scenario.GenerateScenario(config)
			if err != nil {
				return err
			}
			return generated.WriteJSON(command.OutOrStdout())
		},
	}
	flags := generate.Flags()
	flags.StringVar(&config.Name, "name", "generated", "name of the scenario")
	flags.Int64Var(&config.Seed, "seed", 1, "seed of the studios, the requests and the drawn data")
	flags.IntVar(&config.NodeCount, "nodes", 3, "number of coordinator nodes")
	flags.IntVar(&config.StudioCount, "studios", 40, "number of studios")
	flags.IntVar(&config.MixCount, "mixes", 300, "number of mixes")
	flags.Float64Var(&config.WindowSeconds, "window-seconds", 10, "interval over which the requests arrive")
	flags.Float64Var(&config.DaySeconds, "day-seconds", 0, "length of a day, for 60% of which 55% of the studios sleep (default: none sleeps)")
	flags.Bool("json", false, "has no effect: the output is always JSON")
	return newGroupCommand("scenario", "Create input files for simulate", example, generate)
}
