package cli

import (
	"context"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const (
	completionTimeout     = 3 * time.Second
	completionStudioCount = 200
)

// completeStyles completes the last element of --with from the styles that are shared with the studio. It offers nothing after a failure.
func completeStyles(command *cobra.Command, _ []string, typed string) (completions []string, _ cobra.ShellCompDirective) {
	const directive = cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
	if applySettings(command) != nil {
		return nil, directive
	}
	agent, err := openAgent(command)
	if err != nil {
		return nil, directive
	}
	ctx, cancel := context.WithTimeout(context.Background(), completionTimeout)
	defer cancel()
	start := strings.LastIndex(typed, ",") + 1
	studio, _, _ := strings.Cut(typed[start:], "/")
	page := &apiv1.StudioPage{Search: typed[start:], Size: completionStudioCount}
	if last := len(studio) - 1; last >= 0 { // The page begins at the first ID with that prefix, because no ID has a higher character than '~'.
		page.After = studio[:last] + string(rune(studio[last]-1)) + "~"
	}
	response, err := agent.ListPartners(ctx, connect.NewRequest(&apiv1.ListPartnersRequest{Page: page}))
	if err != nil {
		return nil, directive
	}
	for _, partner := range response.Msg.GetPartners() {
		for _, style := range partner.GetProfile().GetStyles() {
			label := apiv1.FormatLabel(&apiv1.Share{Studio: partner.GetStudio(), Style: style.GetStyle()})
			if strings.HasPrefix(label, typed[start:]) {
				completions = append(completions, typed[:start]+label)
			}
		}
	}
	return completions, directive
}
