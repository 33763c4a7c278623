package cli

import (
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newMixFinishCommand() *cobra.Command {
	var studios []string
	command := attachAgentQuery(&cobra.Command{
		Use:     "finish MIX --without STUDIO,...",
		Short:   "Finish a mix without members that it is waiting for; their styles are left out",
		Example: "  sketchmix mix finish spring-1 --without studio-19",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		request := &apiv1.FinishMixRequest{Mix: call.arguments[0]}
		for _, label := range splitList(strings.ToLower(strings.Join(studios, ","))) {
			studio, _, _ := strings.Cut(label, "/")
			request.WithoutStudios = append(request.WithoutStudios, studio)
		}
		response, err := call.agent.FinishMix(call.ctx, connect.NewRequest(request))
		return printResponse(call, response, err, printMixSummary)
	})
	command.Flags().StringArrayVar(&studios, "without", nil, "`studios` to drop from the mix")
	markFlagsRequired(command, "without")
	return command
}
