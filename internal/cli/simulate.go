package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/sim"
	"github.com/sketchmix/sketchmix/internal/sim/scenario"
)

func newSimulateCommand() *cobra.Command {
	config := sim.Config{ProgressInterval: 5 * time.Second, FormatProgress: sim.FormatProgressCounts}
	var isJSON bool
	command := &cobra.Command{
		Use:   "simulate SCENARIO.json",
		Short: "Run a scenario on real processes behind shaped links, and verify its history",
		Long: "Run one process per coordinator node and per studio on loopback, request the scenario's mixes, inject its faults,\n" +
			"and write report.json, history.jsonl and logs/ to the output directory. The exit code is 0 only if the history\n" +
			"verifies and every mix is complete, other than those with a studio that never returns.",
		Example: "  sketchmix simulate scenarios/small.json --output results\n" +
			"  sketchmix simulate scenarios/small.json --output results --data studios --photos new-photos",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if config.Timeout <= 0 || config.SyntheticDeltaBytes < 0 {
				return fmt.Errorf("--timeout is %s and --synthetic-delta-bytes is %d; expected positive values", config.Timeout, config.SyntheticDeltaBytes)
			}
			if config.Scenario, err = scenario.ReadFile(arguments[0]); err != nil {
				return err
			}
			if config.Executable, err = os.Executable(); err != nil {
				return err
			}
			config.Progress = command.ErrOrStderr()
			report, err := sim.Run(command.Context(), config)
			if err != nil {
				return err
			}
			if isJSON {
				return errors.Join(writeJSON(command.OutOrStdout(), report), report.FindFailure())
			}
			return errors.Join(report.WriteSummary(command.OutOrStdout()), report.FindFailure())
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.OutputDirectory, "output", "", "`directory` for the report, the history, the logs and the sketches (required)")
	flags.StringVar(&config.DataDirectory, "data", "", "`directory` with STUDIO/photos and STUDIO/sketches (default: data drawn from the scenario's seed)")
	flags.StringVar(&config.PhotosDirectory, "photos", "", "`directory` of photos that each finished generator draws to OUTPUT/mixes/INDEX")
	flags.IntVar(&config.SyntheticDeltaBytes, "synthetic-delta-bytes", 0, "replace training with valid deltas of about this many `bytes`")
	flags.DurationVar(&config.Timeout, "timeout", 3*time.Hour, "limit on the setup and the timed part together")
	flags.BoolVar(&config.KeepsState, "keep-state", false, "keep the homes of all processes in OUTPUT/state-*")
	flags.BoolVar(&isJSON, "json", false, "print the report instead of its summary")
	_ = command.MarkFlagRequired("output") // cannot fail: the flag exists
	return command
}
