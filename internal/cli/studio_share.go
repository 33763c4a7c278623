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
	"github.com/sketchmix/sketchmix/internal/enrollment"
	"github.com/sketchmix/sketchmix/internal/pki"
	"github.com/sketchmix/sketchmix/internal/studio"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
	"github.com/sketchmix/sketchmix/internal/studio/store"
)

func newStudioShareCommand() *cobra.Command {
	var style string
	var terms termsOptions
	var requiresApproval, allowsOfflineUse, isDryRun bool
	command := attachAgentQuery(&cobra.Command{
		Use:   "share all|none|STUDIO,...",
		Short: "Replace the list of studios that may use one of this studio's styles",
		Long: "Replace the list of studios that may use a style. The agent stops uploading at once, and leaves each unfinished\n" +
			"mix that the new list forbids. Without a running agent, the command can only restrict.\n\n" + sharingNotice,
		Example: "  sketchmix studio share studio-07,studio-19 --require-approval\n" +
			"  sketchmix studio share all --max-share 30% --end-with-withdrawal\n  sketchmix studio share none --style flats",
		Args: cobra.MinimumNArgs(1),
	}, func(call agentCall) error {
		sharing, err := parseSharing(strings.Join(call.arguments, ","))
		if err != nil {
			return err
		}
		status, err := call.getStatus()
		if err != nil {
			return err
		}
		names := policy.ListStyleNames(status.GetSharing())
		for _, listed := range status.GetStyles() {
			names = append(names, listed.GetName())
		}
		style, _ = apiv1.MatchName(slices.Compact(slices.Sorted(slices.Values(names))), style)
		request := &apiv1.SetLocalSharingRequest{Sharing: sharing, Style: style, IsDryRun: isDryRun}
		if sharing.RequiresApproval = requiresApproval; !call.command.Flag("require-approval").Changed {
			sharing.RequiresApproval = status.GetSharing().FindStyle(style).GetRequiresApproval()
			request.BaseTag = policy.ComputeTag(status.GetSharing(), style)
		}
		present := status.GetSharing().FindStyle(style)
		if sharing.Terms, err = terms.buildTerms(call.command, present.GetTerms()); sharing.Terms != nil {
			request.BaseTag = policy.ComputeTag(status.GetSharing(), style)
		} else if err == nil && present.GetTerms().IsEmpty() && sharing.IsWiderThan(present) && !isDryRun && !call.printsJSON() &&
			isInteractive(call.command) {
			sharing.Terms, err = askForTerms(call.command)
		}
		if err != nil {
			return err
		}
		offlineUse := getOptionalFlag(call.command, "offline-use", &allowsOfflineUse)
		setOfflineUse := func(isAllowed bool) (err error) {
			if offlineUse != nil && *offlineUse == isAllowed && !isDryRun {
				_, err = call.agent.UpdatePolicy(call.ctx, connect.NewRequest(&apiv1.StudioPolicy{StyleOfflineUse: map[string]bool{style: isAllowed}}))
			}
			return err
		}
		// A restriction of either kind precedes a widening of the other. The list is restricted even if the first call fails.
		forbiddingErr := setOfflineUse(false)
		if forbiddingErr != nil {
			request.Sharing = apiv1.IntersectSharing(policy.ExtractStyle(status.GetSharing(), style), sharing)
		}
		response, err := call.agent.SetSharing(call.ctx, connect.NewRequest(request))
		if err = cmp.Or(forbiddingErr, err); err == nil {
			err = setOfflineUse(true)
		}
		err = printResponse(call, response, err, func(output io.Writer, response *apiv1.SetLocalSharingResponse) error {
			request.Sharing.Terms = cmp.Or(request.GetSharing().GetTerms(), present.GetTerms())
			return printSharingChange(output, request, response)
		})
		if err != nil || isDryRun {
			return err
		}
		if sharing.IsShared() && !sharing.GetRequiresApproval() && !call.printsJSON() {
			printOfflineUse(call, style)
		}
		if style == "" && policy.IsPrivate(sharing, "") {
			printSharedStyles(call.command.ErrOrStderr(), status.GetSharing())
		}
		partners := slices.DeleteFunc(sharing.GetStudios(), func(studio string) bool { return studio == status.GetStudio() })
		// The change has taken effect, so a failure to check it is not an error.
		if len(partners) > 0 && (!response.Msg.GetIsConfirmed() || warnOfUnknownStudios(call, partners) != nil) {
			call.printNotice("Warning: the spelling of the studio IDs is not checked. Compare them with `sketchmix mix partners` later.")
		}
		return nil
	})
	runWithAgent := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		_, identityErr := pki.OpenRoleCredentials(getHome(command), pki.RoleStudio)
		if isDryRun || identityErr != nil || command.Flag("agent").Value.String()+command.Flag("token").Value.String() != "" ||
			store.CheckUnlocked(store.GetDirectory(getHome(command))) != nil {
			return runWithAgent(command, arguments)
		}
		return restrictWithoutAgent(command, strings.Join(arguments, ","), style, requiresApproval, &terms,
			getOptionalFlag(command, "offline-use", &allowsOfflineUse))
	}
	flags := command.Flags()
	flags.StringVar(&style, "style", "", "`name` of the style (default: the default style)")
	flags.BoolVar(&requiresApproval, "require-approval", false,
		"take part in another studio's mix only after approval; =false turns it off (default: unchanged)")
	flags.BoolVar(&allowsOfflineUse, "offline-use", false,
		"let partners use the style while the agent is off; =false sends it for each mix instead (default: unchanged)")
	terms.addFlags(command)
	flags.BoolVar(&isDryRun, "dry-run", false, "change nothing, and list the mixes that the change would end")
	return command
}

// restrictWithoutAgent fails unless the coordinator now has the stated consent, because no agent is there to send it later.
func restrictWithoutAgent(
	command *cobra.Command, list, style string, requiresApproval bool, terms *termsOptions, offlineUse *bool,
) error {
	stated, err := parseSharing(list)
	if err != nil {
		return err
	}
	stated.RequiresApproval = requiresApproval
	if stated.Terms, err = terms.buildTerms(command, nil); err != nil {
		return err
	}
	restriction, err := studio.RestrictSharing(command.Context(), getHome(command), style, stated, offlineUse != nil && !*offlineUse)
	result := policy.ExtractStyle(restriction.Sharing, restriction.Style)
	if !command.Flag("require-approval").Changed {
		stated.RequiresApproval = result.GetRequiresApproval()
	}
	stated.Terms, _ = terms.buildTerms(command, result.GetTerms()) // The flags are valid.
	stated.Terms = cmp.Or(stated.GetTerms(), result.GetTerms())
	switch {
	case err != nil:
		return err
	case policy.AllowsMore(result, stated) || (offlineUse != nil && *offlineUse):
		return fmt.Errorf("%w, and wider sharing needs one; any restriction is saved. Start it with `sketchmix studio run`",
			agentclient.ErrNotRunning)
	case !restriction.IsConfirmed && !restriction.IsStudioRemoved:
		return fmt.Errorf("%w, and the coordinator has not confirmed the change, which is saved only in this home; "+
			"repeat the command, or start the agent with `sketchmix studio run`", agentclient.ErrNotRunning)
	}
	if style == "" && !result.IsShared() {
		defer printSharedStyles(command.ErrOrStderr(), restriction.Sharing)
	}
	response := connect.NewResponse(&apiv1.SetLocalSharingResponse{IsConfirmed: restriction.IsConfirmed, IsStudioRemoved: restriction.IsStudioRemoved})
	return printResponse(agentCall{command: command, output: command.OutOrStdout()}, response, nil,
		func(output io.Writer, response *apiv1.SetLocalSharingResponse) error {
			return printSharingChange(output, &apiv1.SetLocalSharingRequest{Sharing: result, Style: restriction.Style}, response)
		})
}

func printSharingChange(output io.Writer, request *apiv1.SetLocalSharingRequest, response *apiv1.SetLocalSharingResponse) error {
	subject := strings.TrimSpace("sharing " + request.GetStyle())
	lines := []string{fmt.Sprintf("Now %s with %s.", subject, enrollment.DescribeSharing(request.GetSharing()))}
	verb := "Leaving"
	if request.GetIsDryRun() {
		lines, verb = []string{"Nothing was changed."}, "Would leave"
	} else if response.GetIsStudioRemoved() {
		lines = []string{"The change is saved only in this home. This studio shares nothing, because it has left the consortium or was removed."}
	} else if !response.GetIsConfirmed() {
		lines = append(lines,
			"The coordinator has not answered. The agent already enforces the change, and sends it when it reconnects.",
			"Until then, the previous consent still applies to the style's deposits, and to any other home of this studio.")
	}
	if sharing := request.GetSharing(); sharing.IsShared() && !sharing.GetTerms().IsEmpty() && !request.GetIsDryRun() {
		lines = append(lines, termsNotice)
	}
	for _, mix := range response.GetEndedMixes() {
		lines = append(lines, fmt.Sprintf("%s mix %d (%s).", verb, mix.GetMix().GetSpec().GetNumber(), formatRequestedBlend(mix)))
	}
	_, err := fmt.Fprintln(output, strings.Join(lines, "\n"))
	return err
}

var offlineUseNotices = map[apiv1.OfflineUse]string{
	apiv1.OfflineUse_OFFLINE_USE_UNSPECIFIED: policy.OfflineUseQuestion,
	apiv1.OfflineUse_OFFLINE_USE_ALLOWED: "The agent leaves a sealed deposit at the coordinator. " + policy.OfflineUseNotice +
		" --offline-use=false turns that off.",
	apiv1.OfflineUse_OFFLINE_USE_FORBIDDEN: "Offline use is off: partners' mixes with this style wait until your agent runs.",
}

// printOfflineUse follows a change that has taken effect, so it has no error.
func printOfflineUse(call agentCall, style string) {
	status, _ := call.getStatus()
	for _, listed := range status.GetStyles() {
		if listed.GetName() == style {
			fmt.Fprintln(call.output, offlineUseNotices[listed.GetOfflineUse()])
		}
	}
}

// printSharedStyles reminds the owner of the named styles, which a change to the default style leaves as they are.
func printSharedStyles(output io.Writer, sharing *apiv1.Sharing) {
	for _, named := range sharing.GetStyles() {
		if style := named.GetStyle(); !policy.IsPrivate(sharing, style) {
			fmt.Fprintf(output, "Style %s is still shared with %s.\n", style, enrollment.DescribeSharing(named.GetSharing()))
		}
	}
}

// warnOfUnknownStudios names the studios that are misspelled or have not joined yet.
func warnOfUnknownStudios(call agentCall, studios []string) error {
	response, err := call.agent.ListPartners(call.ctx, connect.NewRequest(&apiv1.ListPartnersRequest{ListsOnlyNamed: true, Studios: studios}))
	if err != nil {
		return err
	}
	for _, studio := range studios {
		isMatch := func(partner *apiv1.Partner) bool { return partner.GetStudio() == studio }
		if !slices.ContainsFunc(response.Msg.GetPartners(), isMatch) {
			call.printNotice("Warning: %s has not joined the consortium. %s", studio, unknownStudioAdvice)
		}
	}
	return nil
}
