package cli

import (
	"io"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newMixPartnersCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:     "partners",
		Short:   "List the other studios and whether they share their style with this one",
		Example: "  sketchmix mix partners",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		response, err := call.agent.ListPartners(call.ctx, connect.NewRequest(&apiv1.ListPartnersRequest{}))
		return printResponse(call, response, err, func(output io.Writer, response *apiv1.ListPartnersResponse) error {
			var rows [][]any
			for _, partner := range response.GetPartners() {
				rows = append(rows, []any{partner.GetStudio(), partner.GetIsOnline(), partner.GetIsSharedWithCaller(), partner.GetRequiresApproval()})
			}
			return writeTable(output, "STUDIO\tONLINE\tSHARES WITH YOU\tREQUIRES APPROVAL", rows)
		})
	})
}
