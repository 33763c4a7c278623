package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/dataset"
	"github.com/sketchmix/sketchmix/internal/lab/synthetic"
)

const (
	generatedPairCount  = 2000
	generatedSizePixels = 16
)

func newDatasetGenerateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "generate DIR",
		Short:   "Write 2,000 procedurally drawn pairs of 16x16 pixels, to try a deployment without real drawings",
		Example: "  sketchmix dataset generate sample-pairs --style 2",
		Args:    cobra.ExactArgs(1),
	}
	styleIndex := command.Flags().Uint8("style", 0, "`number` of the drawing style; 0 to 44 are distinct")
	printsJSON := command.Flags().Bool("json", false, "print the directory and the pair count as JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if entries, _ := os.ReadDir(arguments[0]); len(entries) > 0 {
			return fmt.Errorf("directory %q is not empty: pass a new directory", arguments[0])
		}
		pairs := synthetic.NewStudio(1, int(*styleIndex)).RenderPairs(generatedPairCount, generatedSizePixels)
		if err := dataset.WritePairs(arguments[0], pairs); err != nil || !*printsJSON {
			return err
		}
		return writeJSON(command.OutOrStdout(), map[string]any{"directory": arguments[0], "pair_count": generatedPairCount})
	}
	return command
}
