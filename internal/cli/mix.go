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
		newMixRefreshCommand(),
		newMixRenameCommand(),
		newMixRetryCommand(),
		newMixStatusCommand(),
		newMixTryCommand(),
	)
}

func formatLocalMixState(mix *apiv1.LocalMix) string {
	state := mix.GetMix().GetStatus().GetState().GetName()
	if mix.GetQualityProblem() != "" {
		state += ", poor"
	}
	if mix.GetIsBlendUnverified() {
		state += ", unverified"
	}
	if mix.GetIsOutdated() {
		state += ", outdated"
	}
	return state
}

func formatRequestedBlend(mix *apiv1.LocalMix) string {
	var shares []string
	for _, style := range mix.GetStyles() {
		shares = append(shares, fmt.Sprintf("%s %.0f%%", apiv1.FormatLabel(style), 100*style.GetWeight()))
	}
	return strings.Join(shares, ", ")
}

// printMixSummary prints a mix on one line.
func printMixSummary(output io.Writer, mix *apiv1.LocalMix) error {
	request := mix.GetMix().GetSpec().GetRequest()
	details := request.GetModel()
	if blend := formatRequestedBlend(mix); blend != "" { // A home without an agent reports no blend.
		details = blend + "; " + details
	}
	summary := fmt.Sprintf("%s (%s): %s", request.GetId(), details, mix.GetExplanation())
	_, err := fmt.Fprintln(output, replaceControlCharacters(summary))
	return err
}
