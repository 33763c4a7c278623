package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

var disclosureTexts = map[apiv1.Disclosure]string{
	apiv1.Disclosure_DISCLOSURE_NOTHING: "nothing",
	apiv1.Disclosure_DISCLOSURE_DELTAS:  "deltas",
	apiv1.Disclosure_DISCLOSURE_STYLE:   "the style",
}

func newStudioMixesCommand() *cobra.Command {
	var query mixQuery
	query.request.IncludesForeign = true
	command := attachAgentQuery(&cobra.Command{
		Use:     "mixes [TEXT]",
		Short:   "List every mix that uses a style of this studio, and what was sent for it; TEXT filters as in mix list",
		Example: "  sketchmix studio mixes\n  sketchmix studio mixes studio-07 --limit 20",
		Args:    cobra.MaximumNArgs(1),
	}, func(call agentCall) error {
		response, err := query.listMixes(call)
		return printResponse(call, response, err, func(_ io.Writer, response *apiv1.ListLocalMixesResponse) error {
			if count := response.GetReportedDeliveryCount(); count > 0 {
				call.printNotice("Other studios state that they received a style in mixes that a restore of the coordinator has lost, %d in all. "+
					"Nobody can verify that, so this list omits them; see `sketchmix studio uses`.", count)
			}
			return printOwnerMixes(call, response.GetMixes())
		})
	})
	query.addFlags(command)
	return command
}

func printOwnerMixes(call agentCall, mixes []*apiv1.LocalMix) error {
	status, err := call.getStatus()
	if err != nil {
		return err
	}
	var rows [][]any
	for _, mix := range mixes {
		spec := mix.GetMix().GetSpec()
		var revisions []string
		for _, style := range mix.GetStyles() {
			revisions = append(revisions, formatRevision(style.GetRevision()))
		}
		state := formatLocalMixState(mix)
		if mix.GetIsDeleted() {
			state += ", deleted"
		}
		rows = append(rows, []any{
			spec.GetNumber(), spec.GetRequester(), spec.GetRequest().GetDesigner(), state,
			describeParticipation(mix, status.GetStudio()), disclosureTexts[mix.GetDisclosure()], formatLocalTime(spec.GetCreatedUnixMs()),
			spec.GetRequest().GetModel(), formatRequestedBlend(mix), strings.Join(revisions, ", "),
		})
	}
	const header = "NUMBER\tREQUESTER\tDESIGNER\tSTATE\tTHIS STUDIO\tSENT\tCREATED\tMODEL\tREQUESTED BLEND\tREVISIONS"
	return writeTable(call.output, header, rows)
}

func describeParticipation(mix *apiv1.LocalMix, studioID string) string {
	status := mix.GetMix().GetStatus()
	switch member := status.GetMembers()[mix.GetMix().GetSpec().FindMember(studioID)]; {
	case mix.GetMix().GetSpec().UsesDeposits() && member.GetContributionCount() > 0:
		return describeDepositUse(mix, member)
	case mix.GetMix().GetSpec().UsesDeposits() && (!member.IsActive() || mix.GetIsVetoed()):
		return "left, no deposit used"
	case member.IsActive() && mix.GetIsVetoed() && status.GetState().IsFinal():
		return fmt.Sprintf("%d rounds, ended before the veto", member.GetContributionCount())
	case !member.IsActive() || mix.GetIsVetoed():
		return fmt.Sprintf("left after %d rounds", member.GetContributionCount())
	case mix.GetHasKeyChanged() && !mix.GetMix().GetSpec().IsSealed():
		return "needs your approval, because it has no key"
	case mix.GetHasKeyChanged():
		return "needs your approval of a changed key"
	case mix.GetNeedsApproval():
		return "needs your approval"
	case mix.GetMix().GetSpec().UsesDeposits():
		return "no deposit used"
	default:
		return fmt.Sprintf("%d rounds", member.GetContributionCount())
	}
}

func describeDepositUse(mix *apiv1.LocalMix, member *apiv1.MemberStatus) string {
	description := "deposit used"
	if usage := mix.GetMix().GetUsage(); usage.GetReuseCount() > 0 {
		// The generator may be that of another member, which this studio's deposit has shaped through the average.
		description += ", and a generator of this mix reused in mix " + formatNumbers(usage.GetReusingMixes())
		if earlierCount := usage.GetReuseCount() - uint64(len(usage.GetReusingMixes())); earlierCount > 0 {
			description += fmt.Sprintf(" and %d earlier ones", earlierCount)
		}
	}
	if !member.IsActive() || mix.GetIsVetoed() {
		description += ", then left"
	} else if mix.GetNeedsApproval() {
		description += ", and its replacement needs your approval"
	}
	return description
}

func formatNumbers(numbers []uint64) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(numbers), "[]"), " ", ", ")
}

func newStudioUsesCommand() *cobra.Command {
	var style string
	command := attachAgentQuery(&cobra.Command{
		Use:   "uses [PATH...]",
		Short: "List the mixes that used some pairs, and the studios that hold what was learned from them",
		Long: "Each PATH is a photo or a directory of photos, absolute or relative to the data directory. It may\n" +
			"have been deleted. Without a PATH, the command covers all pairs.",
		Example: "  sketchmix studio uses photos/client-a\n  sketchmix studio uses --style flats",
	}, func(call agentCall) error {
		request := &apiv1.ListUsesRequest{Style: getOptionalFlag(call.command, "style", &style)}
		for _, path := range call.arguments {
			request.Paths = append(request.Paths, strings.ToValidUTF8(path, "?")) // The agent records such a path in this form.
		}
		response, err := call.agent.ListUses(call.ctx, connect.NewRequest(request))
		return printResponse(call, response, err, func(output io.Writer, response *apiv1.ListUsesResponse) error {
			for _, mix := range response.GetMixes() {
				if mix.GetHasUnknownPairs() {
					call.printNotice("The agent cannot tell which pairs shaped mix %d, as after a restore, and lists it for all of them.",
						mix.GetMix().GetSpec().GetNumber())
				}
			}
			if slices.ContainsFunc(response.GetMixes(), func(mix *apiv1.LocalMix) bool {
				return mix.GetMix().GetSpec().UsesDeposits() && mix.GetDisclosure() == apiv1.Disclosure_DISCLOSURE_STYLE && mix.GetMix().GetUsage() == nil
			}) {
				call.printNotice("The coordinator has not said whether requesters have reused some of these mixes in later ones.")
			}
			if numbers := response.GetUncertainMixNumbers(); len(numbers) > 0 {
				call.printNotice("The mixes %s may also have used these pairs: they used pairs that are gone or await an import, and "+
					"the agent cannot tell a deleted pair from one that was both edited and moved. Ask for the earlier paths too.",
					formatNumbers(numbers))
			}
			if studios := response.GetUnrecordedHolders(); len(studios) > 0 {
				call.printNotice("A style of this studio is also held by %s. After a restore of the coordinator, the agent cannot tell "+
					"which styles and pairs each has received: it may hold those that you ask about, or only others.", strings.Join(studios, ", "))
			}
			var rows [][]any
			for _, holder := range response.GetHolders() {
				rows = append(rows, []any{
					holder.GetStudio(), formatStyleName(holder.GetStyle()), describeHolding(holder),
					holder.GetMixCount(), formatLocalTime(holder.GetLatestUnixMs()),
				})
			}
			return cmp.Or(printOwnerMixes(call, response.GetMixes()), writeTable(output, "\nHOLDER\tSTYLE\tRECEIVED\tMIXES\tLATEST", rows),
				printReportedDeliveries(output, response.GetReportedDeliveries()), printReportedReuses(output, response.GetReportedReuses()))
		})
	})
	command.Flags().StringVar(&style, "style", "", "cover only the style of this `name`, or \"\" for the default style (default: all styles)")
	return command
}

func printReportedDeliveries(output io.Writer, deliveries []*apiv1.ReportedDelivery) error {
	if len(deliveries) == 0 {
		return nil
	}
	var rows [][]any
	for _, delivery := range deliveries {
		rows = append(rows, []any{delivery.GetRequester(), delivery.GetMix(), formatStyleName(delivery.GetStyle()), formatLocalTime(delivery.GetCreatedUnixMs())})
	}
	_, err := fmt.Fprintln(output, "\nThese studios state that they received a style in mixes that a restore of the coordinator has lost. Nobody can verify that.")
	return cmp.Or(err, writeTable(output, "STATED BY\tMIX\tSTYLE\tCREATED", rows))
}

func printReportedReuses(output io.Writer, reuses []*apiv1.ReportedDelivery) error {
	if len(reuses) == 0 {
		return nil
	}
	var rows [][]any
	for _, reuse := range reuses {
		rows = append(rows, []any{reuse.GetRequester(), reuse.GetMix(), formatStyleName(reuse.GetStyle()), reuse.GetReusingMix()})
	}
	_, err := fmt.Fprintln(output, "\nThese studios state that they reused a generator in mixes that a restore of the coordinator has lost. Nobody can verify that.")
	return cmp.Or(err, writeTable(output, "STATED BY\tMIX\tSTYLE\tREUSED IN MIX", rows))
}

func describeHolding(holder *apiv1.StyleHolder) string {
	switch text := disclosureTexts[holder.GetDisclosure()]; {
	case holder.GetHasUseEnded():
		return text + " (its use has ended)"
	case !holder.GetTerms().IsEmpty():
		return text + " (" + holder.GetTerms().Describe() + ")"
	default:
		return text
	}
}
