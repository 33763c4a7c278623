package cli

import (
	"cmp"
	"io"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

func newMixPartnersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "partners",
		Short:   "List the other studios and the styles that they share with this one",
		Example: "  sketchmix mix partners\n  sketchmix mix partners --search denim --limit 20",
		Args:    cobra.NoArgs,
	}
	page := addStudioPageFlags(command, "the styles whose name or description")
	return attachAgentQuery(command, func(call agentCall) error {
		response, err := call.agent.ListPartners(call.ctx, connect.NewRequest(&apiv1.ListPartnersRequest{Page: page}))
		if err == nil {
			defer printNextPageNotice(command, response.Msg.GetNextAfter())
		}
		return printResponse(call, response, err, func(output io.Writer, response *apiv1.ListPartnersResponse) error {
			return printPartners(output, response, apiv1.NewSearch(page.GetSearch()))
		})
	})
}

// printPartners prints each studio's default style, shared or not, and then the named styles that it shares.
func printPartners(output io.Writer, response *apiv1.ListPartnersResponse, search apiv1.Search) error {
	var rows [][]any
	for _, partner := range response.GetPartners() {
		profile := partner.GetProfile()
		styles, hasDefault := profile.GetStyles(), true
		if !slices.ContainsFunc(styles, func(style *apiv1.StyleProfile) bool { return style.GetStyle() == "" }) {
			styles = append([]*apiv1.StyleProfile{{RequiresApproval: partner.GetRequiresApproval()}}, styles...)
			hasDefault = len(styles) == 1 // An agent publishes no styles before its first scan.
		}
		for _, style := range styles {
			if !search.MatchesStyle(partner, style) {
				continue
			}
			rows = append(rows, []any{
				apiv1.FormatLabel(&apiv1.Share{Studio: partner.GetStudio(), Style: style.GetStyle()}), partner.GetIsOnline(),
				style.GetStyle() != "" || (hasDefault && partner.GetIsSharedWithCaller()), style.GetRequiresApproval(), style.GetHasDeposit(),
				cmp.Or(style.GetTerms().Describe(), "-"),
				strings.Join(profile.GetModels(), ","), cmp.Or(style.GetDescription(), profile.GetDescription()),
			})
		}
	}
	return writeTable(output, "STYLE\tONLINE\tSHARES WITH YOU\tREQUIRES APPROVAL\tUSABLE OFFLINE\tTERMS\tMODELS\tDESCRIPTION", rows)
}
