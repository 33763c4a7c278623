package cli

import (
	"cmp"
	"fmt"
	"io"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newStudioLimitsCommand() *cobra.Command {
	var slotCount, maxUplinkKbps uint32
	var activeHours string
	command := attachAgentQuery(&cobra.Command{
		Use:     "limits",
		Short:   "Show or change when and how much the agent trains, without a restart",
		Example: "  sketchmix studio limits --slots 2 --active-hours 19:00-07:00",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		return updateLimits(call, &apiv1.ComputeLimits{
			SlotCount:     getOptionalFlag(call.command, "slots", &slotCount),
			MaxUplinkKbps: getOptionalFlag(call.command, "max-uplink-kbps", &maxUplinkKbps),
			ActiveHours:   getOptionalFlag(call.command, "active-hours", &activeHours),
		})
	})
	flags := command.Flags()
	flags.Uint32Var(&slotCount, "slots", 0, "threads for training and importing")
	flags.Uint32Var(&maxUplinkKbps, "max-uplink-kbps", 0, "cap on the uplink, in 1,000 bit/s; 0 removes it")
	flags.StringVar(&activeHours, "active-hours", "",
		"local `times` such as 19:00-07:00 outside which nothing trains; \"\" is always")
	return command
}

func newStudioPauseCommand() *cobra.Command {
	pause := func(call agentCall) error { return updateLimits(call, &apiv1.ComputeLimits{IsPaused: new(true)}) }
	return attachRestriction(&cobra.Command{
		Use:     "pause",
		Short:   "Stop all training and end all deposits until studio resume, also across restarts; drawing continues",
		Example: "  sketchmix studio pause",
		Args:    cobra.NoArgs,
	}, pause, pause)
}

func newStudioResumeCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:     "resume",
		Short:   "Undo studio pause",
		Example: "  sketchmix studio resume",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error { return updateLimits(call, &apiv1.ComputeLimits{IsPaused: new(false)}) })
}

func updateLimits(call agentCall, change *apiv1.ComputeLimits) error {
	response, err := call.agent.UpdateLimits(call.ctx, connect.NewRequest(change))
	err = printResponse(call, response, err, func(output io.Writer, limits *apiv1.ComputeLimits) error {
		_, err := fmt.Fprintf(output, "Training: %s.\n", describeLimits(limits))
		return err
	})
	if !change.GetIsPaused() {
		return err
	}
	return checkConfirmation(call, response, err)
}

func describeLimits(limits *apiv1.ComputeLimits) string {
	if limits.GetIsPaused() && limits.SlotCount == nil { // No agent runs.
		return "paused until `sketchmix studio resume`"
	}
	text := fmt.Sprintf("%s, on %d slots", cmp.Or(limits.GetActiveHours(), "at all hours"), limits.GetSlotCount())
	if limits.GetMaxUplinkKbps() > 0 {
		text += fmt.Sprintf(", with an uplink of at most %d kbit/s", limits.GetMaxUplinkKbps())
	}
	if limits.GetIsPaused() {
		return "paused; after `sketchmix studio resume`, " + text
	}
	return text
}
