package cli

import (
	"fmt"
	"io"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newStudioMixesCommand() *cobra.Command {
	request := &apiv1.ListLocalMixesRequest{IncludesForeign: true}
	command := attachAgentQuery(&cobra.Command{
		Use:     "mixes [TEXT]",
		Short:   "List every mix that uses this studio's style, newest first; TEXT filters by ID, name, designer or member",
		Example: "  sketchmix studio mixes\n  sketchmix studio mixes studio-07 --limit 20",
		Args:    cobra.MaximumNArgs(1),
	}, func(call agentCall) error {
		status, err := call.getStatus()
		if err != nil {
			return err
		}
		request.Filter = strings.Join(call.arguments, "")
		response, err := call.agent.ListMixes(call.ctx, connect.NewRequest(request))
		return printResponse(call, response, err, func(output io.Writer, response *apiv1.ListLocalMixesResponse) error {
			var rows [][]any
			for _, mix := range response.GetMixes() {
				spec := mix.GetMix().GetSpec()
				rows = append(rows, []any{
					spec.GetNumber(), spec.GetRequester(), spec.GetRequest().GetDesigner(), formatLocalMixState(mix),
					describeParticipation(mix.GetMix(), status.GetStudio()), formatLocalTime(spec.GetCreatedUnixMs()), formatCohortWeights(spec),
				})
			}
			return writeTable(output, "NUMBER\tREQUESTER\tDESIGNER\tSTATE\tTHIS STUDIO\tCREATED\tREQUESTED BLEND", rows)
		})
	})
	command.Flags().Uint32Var(&request.Limit, "limit", 0, "list at most this many mixes (default: all)")
	return command
}

func describeParticipation(mix *apiv1.Mix, studioID string) string {
	member := mix.GetStatus().GetMembers()[mix.GetSpec().FindMember(studioID)]
	switch {
	case !member.IsActive():
		return fmt.Sprintf("left after %d rounds", member.GetContributionCount())
	case member.GetNeedsApproval() && !mix.GetStatus().GetState().IsFinal():
		return "needs your approval"
	}
	return fmt.Sprintf("%d rounds", member.GetContributionCount())
}
