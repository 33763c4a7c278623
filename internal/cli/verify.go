package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/common/history"
	"github.com/sketchmix/sketchmix/internal/lab/checker"
)

func newVerifyCommand() *cobra.Command {
	var options checker.Checker
	var inputPaths []string
	var isJSON bool
	command := &cobra.Command{
		Use:   "verify HISTORY",
		Short: "Check a recorded history against the coordinator's promises",
		Long: `Check a recorded history against promises 1 to 4, and recompute every version from the recorded deltas.
The exit code is 0 if every promise holds. It is 1, with the offending events, if one does not, and also if the
history is empty, truncated or unparsable.`,
		Example: `  sketchmix verify output/history.jsonl
  sketchmix verify history.jsonl --merge paris/history.jsonl --merge milan/history.jsonl --clock-tolerance 50ms`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			path := arguments[0]
			if options.ClockTolerance < 0 {
				return fmt.Errorf("--clock-tolerance is %v, expected 0 or more", options.ClockTolerance)
			}
			if info, err := os.Stat(path); err == nil && info.IsDir() {
				return fmt.Errorf("%s is a directory, expected a history file such as %s", path, filepath.Join(path, "history.jsonl"))
			}
			if len(inputPaths) > 0 {
				if _, err := os.Stat(path); err == nil {
					return fmt.Errorf("%s exists, and --merge would replace it: name a new file", path)
				}
				if err := history.Merge(path, inputPaths...); err != nil {
					return err
				}
			}
			result, err := options.CheckFile(command.Context(), path)
			if err != nil {
				return err
			}
			if isJSON {
				err = writeJSON(command.OutOrStdout(), result)
			} else {
				writeVerdict(command.OutOrStdout(), result)
			}
			if result.ViolationCount > 0 {
				return fmt.Errorf("%s has %d violations, of which %d are listed", path, result.ViolationCount, len(result.Violations))
			}
			return err
		},
	}
	command.Flags().DurationVar(&options.ClockTolerance, "clock-tolerance", 0,
		"largest difference between the clocks of the recording machines and the nodes")
	command.Flags().StringArrayVar(&inputPaths, "merge", nil,
		"first create HISTORY from this studio's history `file`; repeat for each studio")
	command.Flags().BoolVar(&isJSON, "json", false, "print the result as JSON")
	return command
}

func writeVerdict(output io.Writer, result *checker.Result) {
	for _, violation := range result.Violations {
		fmt.Fprintln(output, violation)
	}
	fmt.Fprintf(output,
		"%d violations in %d records: %d mixes, %d accepted uploads, %d versions recomputed, %d versions that no studio downloaded\n",
		result.ViolationCount, result.RecordCount, result.MixCount, result.AcceptedUploadCount, result.RecomputedVersionCount,
		result.UnobservedVersionCount)
	if result.PartlyRecordedMixCount > 0 {
		fmt.Fprintf(output, "%d mixes began before a member's history, and were checked only in part\n", result.PartlyRecordedMixCount)
	}
}
