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
	return attachAgentQuery(&cobra.Command{
		Use:     "partners",
		Short:   "List the other studios and the styles that they share with this one",
		Example: "  sketchmix mix partners",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		response, err := call.agent.ListPartners(call.ctx, connect.NewRequest(&apiv1.ListPartnersRequest{}))
		return printResponse(call, response, err, printPartners)
	})
}

// printPartners prints each studio's default style, shared or not, and then the named styles that it shares.
func printPartners(output io.Writer, response *apiv1.ListPartnersResponse) error {
	var rows [][]any
	for _, partner := range response.GetPartners() {
		profile := partner.GetProfile()
		styles, hasDefault := profile.GetStyles(), true
		if !slices.ContainsFunc(styles, func(style *apiv1.StyleProfile) bool { return style.GetStyle() == "" }) {
			styles = append([]*apiv1.StyleProfile{{RequiresApproval: partner.GetRequiresApproval()}}, styles...)
			hasDefault = len(styles) == 1 // An older agent publishes no styles.
		}
		for _, style := range styles {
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
