package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newStudioLeaveCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:   "leave STUDIO",
		Short: "Leave the consortium permanently; STUDIO is this studio's ID, as confirmation",
		Long: "Leave the consortium. The studio is dropped from its unfinished mixes, and the coordinator deletes its style heads.\n" +
			"Finished generators stay on this machine and still draw. The command lists the studios that already hold its style.",
		Example: "  sketchmix studio leave studio-07",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		status, err := call.getStatus()
		if err != nil {
			return err
		}
		if status.GetStudio() != call.arguments[0] {
			return fmt.Errorf("this agent belongs to %s, not %q; nothing was changed", status.GetStudio(), call.arguments[0])
		}
		response, err := call.agent.Leave(call.ctx, connect.NewRequest(&apiv1.LeaveRequest{}))
		return printResponse(call, response, err, func(output io.Writer, response *apiv1.LeaveResponse) error {
			_, err := fmt.Fprintf(output, "%s has left the consortium. Studios that already hold its style: %s.\n",
				call.arguments[0], cmp.Or(strings.Join(response.GetStyleHolders(), ", "), "none"))
			if reported := response.GetReportedHolders(); err == nil && len(reported) > 0 {
				_, err = fmt.Fprintf(output, "These studios state that they received a style in mixes that a restore of the coordinator has lost: %s. "+
					"Nobody can verify that.\n", strings.Join(reported, ", "))
			}
			return err
		})
	})
}
