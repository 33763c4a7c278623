package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newMixStatusCommand() *cobra.Command {
	var waits bool
	command := attachAgentQuery(&cobra.Command{
		Use:     "status MIX",
		Short:   "Show a mix's progress, whom it waits for, and how well it draws each style",
		Example: "  sketchmix mix status spring-1\n  sketchmix mix status \"Spring coats\" --wait",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		response, err := call.agent.GetMix(call.ctx, call.getSelector())
		if err == nil && waits {
			return waitAndPrintMix(call, response.Msg)
		}
		return printResponse(call, response, err, printMixStatus)
	})
	command.Flags().BoolVar(&waits, "wait", false, waitFlagUsage)
	return command
}

func printMixStatus(output io.Writer, mix *apiv1.LocalMix) error {
	spec, status := mix.GetMix().GetSpec(), mix.GetMix().GetStatus()
	fields := [][]any{
		{"Name", cmp.Or(mix.GetName(), "-")},
		{"Requested", fmt.Sprintf("%s by %s of %s",
			formatLocalTime(spec.GetCreatedUnixMs()), spec.GetRequest().GetDesigner(), spec.GetRequester())},
		{"Model", spec.GetRequest().GetModel()},
		{"State", formatLocalMixState(mix)},
		{"Details", mix.GetExplanation()},
		{"Rounds", formatRoundCounts(status, mix.GetPlannedRoundCount())},
	}
	if !status.GetState().IsFinal() {
		fields = append(fields, []any{"ETA", formatETA(mix)})
	}
	if status.GetState() == apiv1.MixState_MIX_STATE_WAITING {
		fields = append(fields, []any{"Options", "wait, or use `sketchmix mix finish --without STUDIO` or `sketchmix mix cancel`"})
	}
	if mix.GetIsOutdated() && mix.GetGenerator() == nil {
		fields = append(fields, []any{"Options", "`sketchmix mix refresh` requests it with the present drawings"})
	} else if mix.GetIsOutdated() {
		fields = append(fields, []any{"Options", "draw with it as it is, or use `sketchmix mix refresh`"})
	} else if status.GetState() > apiv1.MixState_MIX_STATE_COMPLETE {
		fields = append(fields, []any{"Options", "`sketchmix mix retry` requests it again"})
	}
	if mix.GetTiming() != "" {
		fields = append(fields, []any{"Time", mix.GetTiming()})
	}
	if mix.GetHasPreview() {
		fields = append(fields, []any{"Preview", "available with `sketchmix draw --preview`"})
	}
	if generator := mix.GetGenerator(); generator != nil {
		convergence := "converged"
		if mix.GetQualityProblem() != "" {
			convergence = "poor"
		} else if !generator.GetIsConverged() {
			convergence = "reached its step limit"
		}
		fields = append(fields,
			[]any{"Generator", fmt.Sprintf("stored %s, %s", formatLocalTime(generator.GetDurableUnixMs()), convergence)})
	}
	for _, style := range mix.GetGenerator().GetStyles() {
		if style.GetOriginMix() != 0 {
			fields = append(fields, []any{"Reused", fmt.Sprintf("%s from mix #%d", apiv1.FormatLabel(style), style.GetOriginMix())})
		}
	}
	if err := writeTable(output, fmt.Sprintf("Mix\t%s (number %d)", spec.GetRequest().GetId(), spec.GetNumber()),
		fields); err != nil {
		return err
	}
	return writeTable(output, "\nSTYLE\tREQUESTED\tACTUAL\tROUNDS\tHELD-OUT ERROR\tREVISION", listStyleRows(mix))
}

func formatRoundCounts(status *apiv1.MixStatus, plannedCount uint32) string {
	if plannedCount == 0 { // The mix is local, or its model is not enabled.
		return fmt.Sprintf("%d committed, %d refused", status.GetVersion(), status.GetRefusedRoundCount())
	}
	text := fmt.Sprintf("%d committed of %d planned", min(status.GetVersion(), plannedCount), plannedCount)
	if status.GetVersion() > plannedCount {
		text += fmt.Sprintf(", %d more for late members", status.GetVersion()-plannedCount)
	}
	return fmt.Sprintf("%s, %d refused", text, status.GetRefusedRoundCount())
}

func listStyleRows(mix *apiv1.LocalMix) [][]any {
	var rows [][]any
	for _, style := range mix.GetStyles() {
		label, actualWeight, heldOutError := apiv1.FormatLabel(style), "-", "-"
		member := mix.GetMix().GetStatus().GetMembers()[mix.GetMix().GetSpec().FindMember(style.GetStudio())]
		if !member.IsActive() {
			actualWeight = "dropped"
		}
		for _, drawn := range mix.GetGenerator().GetStyles() {
			if apiv1.FormatLabel(drawn) == label {
				actualWeight, heldOutError = fmt.Sprintf("%.1f%%", 100*drawn.GetWeight()), fmt.Sprintf("%.3g", drawn.GetHeldOutError())
			}
		}
		rows = append(rows, []any{
			label, fmt.Sprintf("%.1f%%", 100*cmp.Or(style.GetRequestedWeight(), style.GetWeight())), actualWeight, member.GetContributionCount(), heldOutError,
			formatRevision(style.GetRevision()),
		})
	}
	return rows
}
