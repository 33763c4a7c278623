package cli

import (
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/admin"
)

func newStudioShareCommand() *cobra.Command {
	var requiresApproval bool
	command := attachAgentCall(&cobra.Command{
		Use:   "share all|none|STUDIO,...",
		Short: "Replace the list of studios that may use this studio's style",
		Long: "Replace the list of studios that may use this studio's style. The agent stops uploading at once, and leaves each\n" +
			"unfinished mix that the new list forbids.\n\n" + sharingNotice,
		Example: "  sketchmix studio share studio-07,studio-19 --require-approval\n  sketchmix studio share none",
		Args:    cobra.MinimumNArgs(1),
	}, func(call agentCall) error {
		sharing, err := parseSharing(strings.Join(call.arguments, ","))
		if err != nil {
			return err
		}
		status, err := call.getStatus()
		if err != nil {
			return err
		}
		if sharing.RequiresApproval = requiresApproval; !call.command.Flag("require-approval").Changed {
			sharing.RequiresApproval = status.GetSharing().GetRequiresApproval()
		}
		response, err := call.agent.SetSharing(call.ctx, connect.NewRequest(&apiv1.SetSharingRequest{Sharing: sharing}))
		if err != nil {
			return err
		}
		fmt.Fprintf(call.output, "Now sharing with %s.\n", admin.DescribeSharing(sharing))
		if !response.Msg.GetIsConfirmed() {
			fmt.Fprintln(call.output, "The coordinator has not answered. The agent already enforces the change, and sends it when it reconnects.")
		}
		partners := slices.DeleteFunc(sharing.GetStudios(), func(studio string) bool { return studio == status.GetStudio() })
		// The change has taken effect, so a failure to check it is not an error.
		if len(partners) > 0 && (!response.Msg.GetIsConfirmed() || warnOfUnknownStudios(call, partners) != nil) {
			fmt.Fprintln(call.command.ErrOrStderr(), "Warning: the spelling of the studio IDs is not checked. Compare them with `sketchmix mix partners` later.")
		}
		return nil
	})
	command.Flags().BoolVar(&requiresApproval, "require-approval", false, "take part in another studio's mix only after approval; =false turns it off (default: unchanged)")
	return command
}

// warnOfUnknownStudios names the studios that are misspelled or have not joined yet.
func warnOfUnknownStudios(call agentCall, studios []string) error {
	response, err := call.agent.ListPartners(call.ctx, connect.NewRequest(&apiv1.ListPartnersRequest{}))
	if err != nil {
		return err
	}
	for _, studio := range studios {
		if !slices.ContainsFunc(response.Msg.GetPartners(), func(partner *apiv1.Partner) bool { return partner.GetStudio() == studio }) {
			fmt.Fprintf(call.command.ErrOrStderr(), "Warning: %s has not joined the consortium. %s\n", studio, unknownStudioAdvice)
		}
	}
	return nil
}
