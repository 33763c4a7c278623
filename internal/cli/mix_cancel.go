package cli

import (
	"github.com/spf13/cobra"
)

func newMixCancelCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:     "cancel MIX",
		Short:   "Stop a mix permanently",
		Example: "  sketchmix mix cancel spring-1",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		response, err := call.agent.CancelMix(call.ctx, call.getSelector())
		return printResponse(call, response, err, printMixSummary)
	})
}
