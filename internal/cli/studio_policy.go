package cli

import (
	"fmt"
	"io"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

func newStudioPolicyCommand() *cobra.Command {
	var holdsAdditions, isForbidden, allowsOfflineUse bool
	command := attachAgentQuery(&cobra.Command{
		Use:   "policy",
		Short: "Show or change the rules for all styles: unshared requests, new drawings and offline use",
		Long: "By default, a designer may start a mix of a built-in model from a style that is not shared with its partners. Such a\n" +
			"mix uploads nothing of that style. Forbidding it refuses such requests, and ends the unfinished ones.\n\n" +
			"With offline use, the agent leaves a sealed deposit of each shared style at the coordinator.\n" + policy.OfflineUseNotice,
		Example: "  sketchmix studio policy --forbid-unshared-requests",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		change := &apiv1.StudioPolicy{ForbidsUnsharedRequests: getOptionalFlag(call.command, "forbid-unshared-requests", &isForbidden)}
		change.HoldsAdditions = getOptionalFlag(call.command, "hold-additions", &holdsAdditions)
		change.AllowsOfflineUse = getOptionalFlag(call.command, "offline-use", &allowsOfflineUse)
		response, err := call.agent.UpdatePolicy(call.ctx, connect.NewRequest(change))
		if err == nil && change.AllowsOfflineUse != nil {
			defer warnOfUnconfirmedRestriction(call)
		}
		return printResponse(call, response, err, func(output io.Writer, policy *apiv1.StudioPolicy) error {
			fmt.Fprintln(output, describeOfflineUse(policy.AllowsOfflineUse))
			if policy.GetHoldsAdditions() {
				fmt.Fprintln(output, "New drawings of a shared style need `sketchmix studio style release`.")
			}
			_, err := fmt.Fprintf(output, "Designers may mix a style %s.\n", describePolicy(policy))
			return err
		})
	})
	command.Flags().BoolVar(&isForbidden, "forbid-unshared-requests", false, "refuse such requests; =false allows them again")
	command.Flags().BoolVar(&holdsAdditions, "hold-additions", false, "hold each new drawing of a shared style until it is released")
	command.Flags().BoolVar(&allowsOfflineUse, "offline-use", false,
		"let partners use the shared styles while the agent is off, unless studio share has forbidden that; =false forbids it for all")
	return command
}

func describeOfflineUse(isAllowed *bool) string {
	switch {
	case isAllowed == nil:
		return policy.OfflineUseQuestion
	case *isAllowed:
		return "Offline use is on, except for a style that turns it off. " + policy.OfflineUseNotice
	}
	return "Offline use is off, except for a style that turns it on."
}

// warnOfUnconfirmedRestriction follows a change that is saved, so it has no error.
func warnOfUnconfirmedRestriction(call agentCall) {
	if status, _ := call.getStatus(); status.GetHasUnconfirmedRestriction() {
		call.printNotice("The coordinator has not confirmed the change. Until the agent reconnects, partners can still use the deposits, " +
			"and any other home of this studio lacks the change.")
	}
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
