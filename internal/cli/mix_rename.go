package cli

import (
	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newMixRenameCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:     "rename MIX NAME",
		Short:   "Name a mix; the name stays in this studio",
		Example: "  sketchmix mix rename spring-1 \"Spring coats\"",
		Args:    cobra.ExactArgs(2),
	}, func(call agentCall) error {
		request := &apiv1.RenameMixRequest{Mix: call.arguments[0], Name: call.arguments[1]}
		response, err := call.agent.RenameMix(call.ctx, connect.NewRequest(request))
		return printResponse(call, response, err, printMixSummary)
	})
}
