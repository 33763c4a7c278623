package cli

import (
	"github.com/spf13/cobra"
)

func newStudioApproveCommand() *cobra.Command {
	var acceptsNewKey bool
	command := attachAgentQuery(&cobra.Command{
		Use:     "approve NUMBER",
		Short:   "Let another studio's mix use this studio's style",
		Example: "  sketchmix studio approve 412",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		selector := call.getSelector()
		selector.Msg.AcceptsNewKey = acceptsNewKey
		response, err := call.agent.ApproveMix(call.ctx, selector)
		return printResponse(call, response, err, printMixSummary)
	})
	command.Flags().BoolVar(&acceptsNewKey, "accept-new-key", false,
		"also accept the requester's changed key, for all its later mixes; first confirm the change with its owner")
	return command
}
