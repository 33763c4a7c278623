package cli

import (
	"github.com/spf13/cobra"
)

func newStudioApproveCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:     "approve NUMBER",
		Short:   "Let another studio's mix use this studio's style",
		Example: "  sketchmix studio approve 412",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		response, err := call.agent.ApproveMix(call.ctx, call.getSelector())
		return printResponse(call, response, err, printMixSummary)
	})
}
