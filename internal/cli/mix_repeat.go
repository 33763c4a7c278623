package cli

import (
	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newMixRefreshCommand() *cobra.Command {
	return attachRepeatMix(&cobra.Command{
		Use:   "refresh MIX",
		Short: "Train a mix again from its styles' current drawings, under the same name and weights",
		Long: "Train a mix again from its styles' current drawings. The name then refers to the new mix, but draws with the old\n" +
			"generator until the new one is ready. The old mix stays, under its ID, until you delete it.",
		Example: "  sketchmix mix refresh \"Spring coats\" --wait",
	})
}

func newMixRetryCommand() *cobra.Command {
	return attachRepeatMix(&cobra.Command{
		Use:     "retry MIX",
		Short:   "Request a failed, cancelled or partial mix again, under the same name and weights",
		Example: "  sketchmix mix retry spring-1 --wait",
	})
}

func attachRepeatMix(command *cobra.Command) *cobra.Command {
	var options newMixOptions
	options.addFlags(command)
	command.Args = cobra.ExactArgs(1)
	return attachAgentQuery(command, func(call agentCall) error {
		request := &apiv1.RepeatMixRequest{Mix: call.arguments[0], Id: options.selectID()}
		if _, err := call.agent.PlanRepeatedMix(call.ctx, connect.NewRequest(request)); err != nil { // It also checks the catalogue.
			return err
		}
		response, err := call.agent.RepeatMix(call.ctx, connect.NewRequest(request))
		return options.printNewMix(call, response, err)
	})
}
