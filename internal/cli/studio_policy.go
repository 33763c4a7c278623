package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

func newStudioPolicyCommand() *cobra.Command {
	var holdsAdditions, isForbidden, allowsOfflineUse bool
	buildChange := func(call agentCall) *apiv1.StudioPolicy {
		return &apiv1.StudioPolicy{
			ForbidsUnsharedRequests: getOptionalFlag(call.command, "forbid-unshared-requests", &isForbidden),
			HoldsAdditions:          getOptionalFlag(call.command, "hold-additions", &holdsAdditions),
			AllowsOfflineUse:        getOptionalFlag(call.command, "offline-use", &allowsOfflineUse),
		}
	}
	command := attachRestriction(&cobra.Command{
		Use:   "policy",
		Short: "Show or change the rules for all styles: unshared requests, new drawings and offline use",
		Long: "By default, a designer may start a mix of a built-in model from a style that is not shared with its partners. Such a\n" +
			"mix uploads nothing of that style. Forbidding it refuses such requests, and ends the unfinished ones.\n\n" +
			"With offline use, the agent leaves a sealed deposit of each shared style at the coordinator.\n" + policy.OfflineUseNotice,
		Example: "  sketchmix studio policy --forbid-unshared-requests",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error { return updatePolicy(call, buildChange(call)) }, func(call agentCall) error {
		change := buildChange(call)
		if !agentclient.IsRestriction(change) {
			return errNeedsAgent
		}
		err := updatePolicy(call, change)
		if err == nil && (allowsOfflineUse || (change.HoldsAdditions != nil && !holdsAdditions) || (change.ForbidsUnsharedRequests != nil && !isForbidden)) {
			return errWideningWithoutAgent
		}
		return err
	})
	command.Flags().BoolVar(&isForbidden, "forbid-unshared-requests", false, "refuse such requests; =false allows them again")
	command.Flags().BoolVar(&holdsAdditions, "hold-additions", false, "hold each new drawing of a shared style until it is released")
	command.Flags().BoolVar(&allowsOfflineUse, "offline-use", false,
		"let partners use the shared styles while the agent is off, unless studio share has forbidden that; =false forbids it for all")
	return command
}

func updatePolicy(call agentCall, change *apiv1.StudioPolicy) error {
	response, err := call.agent.UpdatePolicy(call.ctx, connect.NewRequest(change))
	if err == nil && isOlderAgent(response.Msg) && cmp.Or(change.HoldsAdditions, change.AllowsOfflineUse) != nil {
		return errOlderAgent
	}
	err = printResponse(call, response, err, func(output io.Writer, settings *apiv1.StudioPolicy) error {
		fmt.Fprintln(output, describeOfflineUse(call, settings))
		if settings.GetHoldsAdditions() {
			fmt.Fprintln(output, "New drawings of a shared style need `sketchmix studio style release`.")
		}
		_, err := fmt.Fprintf(output, "Designers may mix a style %s.\n", describePolicy(settings))
		return err
	})
	if !agentclient.IsRestriction(change) {
		return err
	}
	return checkConfirmation(call, response, err)
}

func describeOfflineUse(call agentCall, settings *apiv1.StudioPolicy) string {
	if settings.AllowsOfflineUse == nil {
		return policy.OfflineUseQuestion
	}
	var styles []string
	status, err := call.getStatus()
	for _, style := range status.GetStyles() {
		if (style.GetOfflineUse() == apiv1.OfflineUse_OFFLINE_USE_ALLOWED) != settings.GetAllowsOfflineUse() {
			styles = append(styles, policy.DescribeStyle(style.GetName()))
		}
	}
	if err != nil { // A stopped agent has no status.
		styles = []string{"any style with its own setting"}
	}
	exceptions := ""
	if len(styles) > 0 {
		exceptions = ", except for " + strings.Join(styles, ", ")
	}
	if settings.GetAllowsOfflineUse() {
		return "Offline use is on" + exceptions + ". " + policy.OfflineUseNotice
	}
	return "Offline use is off" + exceptions + "."
}

func describePolicy(policy *apiv1.StudioPolicy) string {
	if policy.GetForbidsUnsharedRequests() {
		return "only with the studios that it is shared with"
	}
	return "with any studio, and nothing of an unshared style is uploaded"
}

func newStudioDescribeCommand() *cobra.Command {
	var style string
	command := attachAgentCall(&cobra.Command{
		Use:     "describe TEXT",
		Short:   "Set the text that other studios see in the catalogue",
		Example: "  sketchmix studio describe \"Tailoring, Lisbon\"\n  sketchmix studio describe \"Flats in ink\" --style flats",
		Args:    cobra.ExactArgs(1),
	}, func(call agentCall) error {
		change := &apiv1.StudioPolicy{Description: &call.arguments[0]}
		if call.command.Flag("style").Changed {
			change = &apiv1.StudioPolicy{StyleDescriptions: map[string]string{style: call.arguments[0]}}
		}
		_, err := call.agent.UpdatePolicy(call.ctx, connect.NewRequest(change))
		return err
	})
	command.Flags().StringVar(&style, "style", "", "describe the style of this `name`, for the studios that it is shared with")
	return command
}
