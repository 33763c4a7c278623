package cli

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/lab/sim"
	"github.com/sketchmix/sketchmix/internal/lab/sim/scenario"
)

func newSimulateCommand() *cobra.Command {
	config := sim.Config{ProgressInterval: 5 * time.Second, FormatProgress: sim.FormatProgressCounts}
	var isJSON bool
	var manifestPath, weightsPath string
	command := &cobra.Command{
		Use:   "simulate SCENARIO.json [-- TRAINER_COMMAND...]",
		Short: "Run a scenario on real processes behind shaped links, and verify its history",
		Long: "Run one process per coordinator node and per studio on loopback, request the scenario's mixes, inject its faults,\n" +
			"and write report.json, history.jsonl and logs/ to the output directory. The exit code is 0 only if the history\n" +
			"verifies and every mix is complete, other than those with a studio that never returns.",
		Example: "  sketchmix simulate scenarios/small.json --output results\n" +
			"  sketchmix simulate scenarios/small.json --output results --data studios --photos new-photos\n" +
			"  sketchmix simulate scenarios/small.json --output results --workstation-processes --kill-workers 0.1\n" +
			"  sketchmix simulate scenarios/small.json --output results --manifest manifest.json --weights initial.safetensors -- python train.py",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if config.Timeout <= 0 || config.SyntheticDeltaBytes < 0 {
				return fmt.Errorf("--timeout is %s and --synthetic-delta-bytes is %d; expected positive values", config.Timeout,
					config.SyntheticDeltaBytes)
			}
			if config.Scenario, err = scenario.ReadFile(arguments[0]); err != nil {
				return err
			}
			if ignored := config.Scenario.IgnoredFields; len(ignored) > 0 {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: ignored the scenario's unknown fields %q.\n", ignored)
			}
			if err := configureExecutors(&config, manifestPath, weightsPath, arguments[1:]); err != nil {
				return err
			}
			if config.Executable, err = os.Executable(); err != nil {
				return err
			}
			config.Progress = command.ErrOrStderr()
			config.AgentArguments = []string{"--log-level", command.Flag("log-level").Value.String()}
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
	flags.StringVar(&config.DataDirectory, "data", "",
		"`directory` with STUDIO/photos and STUDIO/sketches (default: data drawn from the scenario's seed)")
	flags.StringVar(&config.Model, "model", "", "built-in `model` of all mixes, such as sketch32-v2 (default: the one that suits the data)")
	flags.StringVar(&config.PhotosDirectory, "photos", "", "`directory` of photos that each finished generator draws to OUTPUT/mixes/INDEX")
	flags.BoolVar(&config.IsCold, "cold", false, "train and upload the deposits in the timed part")
	flags.StringVar(&config.TrainingCacheDirectory, "training-cache", "",
		"`directory` that keeps each data set's one-time training, for studios with the same data and for later runs")
	command.MarkFlagsMutuallyExclusive("cold", "training-cache")
	flags.IntVar(&config.SyntheticDeltaBytes, "synthetic-delta-bytes", 0, "replace training with valid deltas of about this many `bytes`")
	flags.BoolVar(&config.Executors.HasWorkers, "workstation-processes", false,
		"start one worker process per workstation; they share their studio's slots and slowdown")
	flags.Float64Var(&config.KilledWorkerFraction, "kill-workers", 0, "`fraction` of the worker processes to kill while the mixes run")
	flags.StringVar(&manifestPath, "manifest", "", "manifest `file` of an external model for all mixes; TRAINER_COMMAND runs once per slot")
	flags.StringVar(&weightsPath, "weights", "", "safetensors `file` with that model's initial weights")
	command.MarkFlagsRequiredTogether("manifest", "weights")
	command.MarkFlagsMutuallyExclusive("synthetic-delta-bytes", "manifest", "model")
	flags.DurationVar(&config.Timeout, "timeout", 3*time.Hour, "limit on the setup and the timed part together")
	flags.BoolVar(&config.KeepsState, "keep-state", false, "keep the homes of all processes in OUTPUT/state-*")
	flags.BoolVar(&isJSON, "json", false, "print the report instead of its summary")
	markFlagsRequired(command, "output")
	return command
}

func configureExecutors(config *sim.Config, manifestPath, weightsPath string, trainerCommand []string) (err error) {
	switch fraction := config.KilledWorkerFraction; {
	case !(fraction >= 0 && fraction <= 1):
		return fmt.Errorf("--kill-workers is %g, expected a fraction from 0 to 1", fraction)
	case fraction > 0 && !config.Executors.HasWorkers:
		return errors.New("--kill-workers needs --workstation-processes")
	case manifestPath == "" && len(trainerCommand) > 0:
		return fmt.Errorf("the arguments %q follow the scenario; a trainer's command needs --manifest and --weights", trainerCommand)
	case manifestPath == "":
		return nil
	case len(trainerCommand) == 0:
		return errors.New("--manifest needs the trainer's command after --, such as `-- python train.py`")
	}
	config.Executors.TrainerCommand = trainerCommand
	config.Executors.ExternalModel, err = readModelFiles(manifestPath, weightsPath)
	return err
}
