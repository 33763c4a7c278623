package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// mixQuery holds the flags that `mix list` and `studio mixes` share.
type mixQuery struct {
	request apiv1.ListLocalMixesRequest
	states  []string
}

func (q *mixQuery) addFlags(command *cobra.Command) {
	command.Flags().Uint32Var(&q.request.Limit, "limit", 0, "list at most this many mixes (default: all)")
	command.Flags().StringSliceVar(&q.states, "state", nil, "list only these `states`, such as running,waiting (default: all)")
}

func (q *mixQuery) listMixes(call agentCall) (*connect.Response[apiv1.ListLocalMixesResponse], error) {
	q.request.Filter = strings.Join(call.arguments, " ")
	for _, name := range q.states {
		state := apiv1.MixState(apiv1.MixState_value["MIX_STATE_"+strings.ToUpper(strings.TrimSpace(name))])
		if state == apiv1.MixState_MIX_STATE_UNSPECIFIED {
			return nil, fmt.Errorf("--state has %q, expected queued, running, waiting, complete, partial, failed or cancelled", name)
		}
		q.request.States = append(q.request.States, state)
	}
	response, err := call.agent.ListMixes(call.ctx, connect.NewRequest(&q.request))
	if err == nil && response.Header().Get(agentclient.OmittedMixCountHeader) != "" {
		call.printNotice("Warning: the list lacks the unfinished mixes, because the agent reaches neither its standby nor the coordinator.")
	}
	return response, err
}

func newMixListCommand() *cobra.Command {
	var query mixQuery
	var listsOwn, listsOutdated bool
	command := attachAgentQuery(&cobra.Command{
		Use:     "list [TEXT]",
		Short:   "List this studio's mixes, newest first; TEXT filters by ID, name, designer, model or style",
		Example: "  sketchmix mix list --mine --state running,waiting\n  sketchmix mix list coats --limit 10",
		Args:    cobra.MaximumNArgs(1),
	}, func(call agentCall) error {
		if listsOwn {
			query.request.Scope = apiv1.MixScope_MIX_SCOPE_CALLER
		} else if listsOutdated {
			query.request.Scope = apiv1.MixScope_MIX_SCOPE_OUTDATED
		}
		response, err := query.listMixes(call)
		return printResponse(call, response, err, printMixList)
	})
	query.addFlags(command)
	command.Flags().BoolVar(&listsOwn, "mine", false, "list only the mixes that you requested")
	command.Flags().BoolVar(&listsOutdated, "outdated", false, "list only the mixes with a style whose drawings have changed since")
	command.MarkFlagsMutuallyExclusive("mine", "outdated")
	return command
}

func printMixList(output io.Writer, response *apiv1.ListLocalMixesResponse) error {
	var rows [][]any
	for _, mix := range response.GetMixes() {
		spec := mix.GetMix().GetSpec()
		rows = append(rows, []any{
			spec.GetRequest().GetId(), mix.GetName(), formatLocalMixState(mix), fmt.Sprintf("%.0f%%", 100*mix.GetCompletedFraction()),
			formatLocalTime(spec.GetCreatedUnixMs()), spec.GetRequest().GetModel(), formatRequestedBlend(mix),
		})
	}
	return writeTable(output, "ID\tNAME\tSTATE\tPROGRESS\tCREATED\tMODEL\tREQUESTED BLEND", rows)
}

func formatLocalTime(unixMs int64) string { return time.UnixMilli(unixMs).Format(time.DateTime) }
