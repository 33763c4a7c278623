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
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

type shareOptions struct {
	style                                        string
	terms                                        termsOptions
	requiresApproval, allowsOfflineUse, isDryRun bool
}

func newStudioShareCommand() *cobra.Command {
	var options shareOptions
	command := attachRestriction(&cobra.Command{
		Use:   "share all|none|STUDIO,...",
		Short: "Replace the list of studios that may use one of this studio's styles",
		Long: "Replace the list of studios that may use a style. The agent stops uploading at once, and leaves each unfinished\n" +
			"mix that the new list forbids. Without a running agent, the command can only restrict.\n\n" + sharingNotice,
		Example: "  sketchmix studio share studio-07,studio-19 --require-approval\n" +
			"  sketchmix studio share all --max-share 30% --end-with-withdrawal\n  sketchmix studio share none --style flats",
		Args: cobra.MinimumNArgs(1),
	}, options.shareWithAgent, options.restrictWithoutAgent)
	flags := command.Flags()
	flags.StringVar(&options.style, "style", "", "`name` of the style (default: the default style)")
	flags.BoolVar(&options.requiresApproval, "require-approval", false,
		"take part in another studio's mix only after approval; =false turns it off (default: unchanged)")
	flags.BoolVar(&options.allowsOfflineUse, "offline-use", false,
		"let partners use the style while the agent is off; =false grants it to each mix instead (default: unchanged)")
	options.terms.addFlags(command)
	flags.BoolVar(&options.isDryRun, "dry-run", false, "change nothing, and list the mixes that the change would end")
	return command
}

// buildSharing applies the arguments and the flags to the style's present consent. The result has no terms unless a flag sets one.
func (o *shareOptions) buildSharing(call agentCall, present *apiv1.Sharing) (*apiv1.Sharing, error) {
	sharing, err := parseSharing(strings.Join(call.arguments, ","))
	if err != nil {
		return nil, err
	}
	sharing.RequiresApproval = *cmp.Or(getOptionalFlag(call.command, "require-approval", &o.requiresApproval), new(present.GetRequiresApproval()))
	sharing.Terms, err = o.terms.buildTerms(call.command, present.GetTerms())
	return sharing, err
}

// setOfflineUse does nothing unless --offline-use is isAllowed.
func (o *shareOptions) setOfflineUse(call agentCall, style string, isAllowed bool) (err error) {
	if call.command.Flag("offline-use").Changed && o.allowsOfflineUse == isAllowed && !o.isDryRun {
		_, err = call.agent.UpdatePolicy(call.ctx, connect.NewRequest(&apiv1.StudioPolicy{StyleOfflineUse: map[string]bool{style: isAllowed}}))
	}
	return err
}

func (o *shareOptions) shareWithAgent(call agentCall) error {
	if _, err := o.buildSharing(call, nil); err != nil {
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
	style, _ := apiv1.MatchName(slices.Compact(slices.Sorted(slices.Values(names))), o.style)
	present := policy.ExtractStyle(status.GetSharing(), style)
	sharing, err := o.buildSharing(call, present)
	if err != nil {
		return err
	}
	request := &apiv1.SetLocalSharingRequest{Sharing: sharing, Style: style, IsDryRun: o.isDryRun}
	if !call.command.Flag("require-approval").Changed || sharing.Terms != nil || sharing.IsShared() {
		request.BaseTag = policy.ComputeTag(status.GetSharing(), style)
	}
	for _, listed := range status.GetStyles() {
		if listed.GetName() == style && sharing.IsWiderThan(present) { // Only this tag changes with a repeated withdrawal.
			request.BaseTag = cmp.Or(listed.GetSharingTag(), request.GetBaseTag())
		}
	}
	if sharing.Terms == nil && present.GetTerms().IsEmpty() && sharing.IsWiderThan(present) && !o.isDryRun && !call.printsJSON() && isInteractive(call.command) {
		if sharing.Terms, err = askForTerms(call.command); err != nil {
			return err
		}
	}
	// A restriction of either kind precedes a widening of the other. The list is restricted even if the first one fails.
	forbiddingErr := errOlderAgent
	if !isOlderAgent(status.GetPolicy()) || (sharing.GetTerms().IsEmpty() && !call.command.Flag("offline-use").Changed) {
		forbiddingErr = o.setOfflineUse(call, style, false)
	}
	if forbiddingErr != nil {
		request.Sharing = apiv1.IntersectSharing(present, sharing)
	}
	response, err := call.agent.SetSharing(call.ctx, connect.NewRequest(request))
	if err = cmp.Or(forbiddingErr, err); err == nil {
		err = o.setOfflineUse(call, style, true)
	}
	if err != nil {
		return err
	}
	if response.Msg.GetSharing() == nil && !o.isDryRun { // The agent is of an earlier release.
		if status, err = call.getStatus(); err != nil {
			return err
		}
		response.Msg.Style, response.Msg.Sharing = style, status.GetSharing()
	}
	if err = o.printSharingChange(call, response); o.isDryRun {
		return err
	}
	if err == nil && sharing.IsShared() && !sharing.GetRequiresApproval() && !call.printsJSON() {
		printOfflineUse(call, style)
	}
	partners := slices.DeleteFunc(sharing.GetStudios(), func(studio string) bool { return studio == status.GetStudio() })
	// The change has taken effect, so a failure to check it is not an error.
	if len(partners) > 0 && (!response.Msg.GetIsConfirmed() || warnOfUnknownStudios(call, partners) != nil) {
		call.printNotice("Warning: the spelling of the studio IDs is not checked. Compare them with `sketchmix mix partners` later.")
	}
	return err
}

// restrictWithoutAgent fails unless the coordinator now has the stated consent.
func (o *shareOptions) restrictWithoutAgent(call agentCall) error {
	stated, err := o.buildSharing(call, nil)
	if err != nil || o.isDryRun {
		return cmp.Or(err, errNeedsAgent)
	}
	response, err := call.agent.SetSharing(call.ctx, connect.NewRequest(&apiv1.SetLocalSharingRequest{Sharing: stated, Style: o.style}))
	if err := cmp.Or(err, o.setOfflineUse(call, o.style, false)); err != nil {
		return err
	}
	stored := policy.ExtractStyle(response.Msg.GetSharing(), response.Msg.GetStyle())
	stated, _ = o.buildSharing(call, stored) // The flags are valid.
	if stated.Terms = cmp.Or(stated.GetTerms(), stored.GetTerms()); policy.AllowsMore(stored, stated) || o.allowsOfflineUse {
		return errWideningWithoutAgent
	}
	return o.printSharingChange(call, response)
}

// printSharingChange prints what the home has stored, and fails if that is not in force.
func (o *shareOptions) printSharingChange(call agentCall, response *connect.Response[apiv1.SetLocalSharingResponse]) error {
	change := response.Msg
	stored, subject := policy.ExtractStyle(change.GetSharing(), change.GetStyle()), strings.TrimSpace("sharing "+change.GetStyle())
	lines, verb := []string{fmt.Sprintf("Now %s with %s.", subject, enrollment.DescribeSharing(stored))}, "Leaving"
	var confirmationErr error
	switch {
	case o.isDryRun:
		lines, verb = []string{"Nothing was changed."}, "Would leave"
	case change.GetIsStudioRemoved():
		lines = []string{"The change is saved only in this home. This studio shares nothing, because it has left the consortium or was removed."}
	case !change.GetIsConfirmed():
		lines, confirmationErr = []string{fmt.Sprintf("Saved in this home: %s with %s.", subject, enrollment.DescribeSharing(stored))}, errUnconfirmed
	}
	if stored.IsShared() && !stored.GetTerms().IsEmpty() {
		lines = append(lines, termsNotice)
	}
	for _, mix := range change.GetEndedMixes() {
		lines = append(lines, fmt.Sprintf("%s mix %d (%s).", verb, mix.GetMix().GetSpec().GetNumber(), formatRequestedBlend(mix)))
	}
	err := printResponse(call, response, nil, func(output io.Writer, _ *apiv1.SetLocalSharingResponse) error {
		_, err := fmt.Fprintln(output, strings.Join(lines, "\n"))
		return err
	})
	if change.GetStyle() == "" && !stored.IsShared() {
		printSharedStyles(call.command.ErrOrStderr(), change.GetSharing())
	}
	return cmp.Or(err, confirmationErr)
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
