package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newMixCommand() *cobra.Command {
	return newGroupCommand("mix", "Request and manage blends of studios' styles",
		"  sketchmix mix create --with studio-07,studio-19 --wait",
		newMixCancelCommand(),
		newMixCreateCommand(),
		newMixDeleteCommand(),
		newMixExportCommand(),
		newMixFinishCommand(),
		newMixListCommand(),
		newMixPartnersCommand(),
		newMixRenameCommand(),
		newMixStatusCommand(),
	)
}

func formatLocalMixState(mix *apiv1.LocalMix) string {
	return mix.GetMix().GetStatus().GetState().GetName()
}

func formatCohortWeights(spec *apiv1.MixSpec) string {
	var shares []string
	for _, share := range spec.GetRequest().GetCohort() {
		shares = append(shares, fmt.Sprintf("%s %.0f%%", share.GetStudio(), float64(share.GetWeightPpm())/1e4))
	}
	return strings.Join(shares, ", ")
}

// printMixSummary prints a mix on one line.
func printMixSummary(output io.Writer, mix *apiv1.LocalMix) error {
	spec := mix.GetMix().GetSpec()
	_, err := fmt.Fprintln(output, replaceControlCharacters(fmt.Sprintf("%s (%s): %s", spec.GetRequest().GetId(), formatCohortWeights(spec), mix.GetExplanation())))
	return err
}
