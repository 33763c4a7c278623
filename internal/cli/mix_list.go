package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newMixListCommand() *cobra.Command {
	request := &apiv1.ListLocalMixesRequest{}
	command := attachAgentQuery(&cobra.Command{
		Use:     "list [TEXT]",
		Short:   "List this studio's mixes, newest first; TEXT filters by ID, name, designer or member",
		Example: "  sketchmix mix list\n  sketchmix mix list coats --limit 10",
		Args:    cobra.MaximumNArgs(1),
	}, func(call agentCall) error {
		request.Filter = strings.Join(call.arguments, "")
		response, err := call.agent.ListMixes(call.ctx, connect.NewRequest(request))
		return printResponse(call, response, err, printMixList)
	})
	command.Flags().Uint32Var(&request.Limit, "limit", 0, "list at most this many mixes (default: all)")
	return command
}

func printMixList(output io.Writer, response *apiv1.ListLocalMixesResponse) error {
	var rows [][]any
	for _, mix := range response.GetMixes() {
		spec := mix.GetMix().GetSpec()
		rows = append(rows, []any{
			spec.GetRequest().GetId(), mix.GetName(), formatLocalMixState(mix), fmt.Sprintf("%.0f%%", 100*mix.GetCompletedFraction()),
			formatLocalTime(spec.GetCreatedUnixMs()), formatCohortWeights(spec),
		})
	}
	return writeTable(output, "ID\tNAME\tSTATE\tPROGRESS\tCREATED\tREQUESTED BLEND", rows)
}

func formatLocalTime(unixMs int64) string { return time.UnixMilli(unixMs).Format(time.DateTime) }
