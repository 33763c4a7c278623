package cli

import (
	"io"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

func newStudioCreditsCommand() *cobra.Command {
	var since dayDuration
	command := attachAgentQuery(&cobra.Command{
		Use:   "credits",
		Short: "List each partner's mixes, sketches and exports with this studio's styles",
		Long: "Each sketch counts with the style's share in it. Partners' agents report their sketches and exports, so the list lacks\n" +
			"those of an offline or modified agent, and whatever is drawn from an exported file.",
		Example: "  sketchmix studio credits --since 30d",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		request := &apiv1.ListCreditsRequest{}
		if since != 0 {
			request.StartUnixMs = time.Now().Add(-time.Duration(since)).UnixMilli()
		}
		response, err := call.agent.ListCredits(call.ctx, connect.NewRequest(request))
		return printResponse(call, response, err, func(output io.Writer, response *apiv1.ListCreditsResponse) error {
			var usages []admin.StyleUsage
			for _, credit := range response.GetCredits() {
				usages = append(usages, admin.NewStyleUsage(credit))
			}
			return writeStyleUsageTable(output, usages)
		})
	})
	command.Flags().Var(&since, "since", "count only the UTC days of this recent period, such as 30d (default: everything)")
	return command
}
