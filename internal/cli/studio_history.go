package cli

import (
	"cmp"
	"io"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

var decisionStateNotes = map[apiv1.DecisionState]string{
	apiv1.DecisionState_DECISION_STATE_UNCONFIRMED: " (the coordinator has not confirmed it yet)",
	apiv1.DecisionState_DECISION_STATE_NOT_APPLIED: " (without effect: the coordinator does not have it)",
}

func newStudioHistoryCommand() *cobra.Command {
	request := &apiv1.ListDecisionsRequest{}
	command := attachAgentQuery(&cobra.Command{
		Use:     "history",
		Short:   "List who changed which consent, and when",
		Long:    "List the studio's decisions, oldest first: sharing, approvals, vetoes, pairs, accounts, workers and models.",
		Example: "  sketchmix studio history --limit 20",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		response, err := call.agent.ListDecisions(call.ctx, connect.NewRequest(request))
		return printResponse(call, response, err, func(output io.Writer, response *apiv1.ListDecisionsResponse) error {
			var rows [][]any
			for _, decision := range response.GetDecisions() {
				decisionTime := "(unknown)"
				if decision.GetUnixMs() != 0 { // An earlier release recorded none.
					decisionTime = formatLocalTime(decision.GetUnixMs())
				}
				rows = append(rows, []any{
					decisionTime, cmp.Or(decision.GetAuthor(), "(agent)"),
					replaceControlCharacters(decision.GetSummary()) + decisionStateNotes[decision.GetState()],
				})
			}
			if response.GetIsIncomplete() {
				call.printNotice("This home lacks decisions that another copy of it has made. A backup of that copy has them.")
			}
			return writeTable(output, "TIME\tWHO\tDECISION", rows)
		})
	})
	command.Flags().Uint32Var(&request.Limit, "limit", 0, "list only this `number` of latest decisions (default: all)")
	return command
}
