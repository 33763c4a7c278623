package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
	"github.com/sketchmix/sketchmix/internal/studio/drawing"
)

// maxTrialWeight leaves the positive weight that a request needs for the designer's own style.
const maxTrialWeight = 0.99

func newMixTryCommand() *cobra.Command {
	options := &drawOptions{format: "png", detail: drawing.MaxDetail}
	var ownStyle string
	command := attachAgentQuery(&cobra.Command{
		Use:   "try STUDIO[/STYLE] PHOTO...",
		Short: "Draw photos in a partner's style, to choose it by sight",
		Long: "Request an ordinary mix with that style, which its owner sees, and draw it unmixed, or at the largest share that its\n" +
			"terms allow. The photos stay in the studio.",
		Example: "  sketchmix mix try studio-07/flats coat.jpg",
		Args:    cobra.MinimumNArgs(2),
	}, func(call agentCall) error {
		if err := options.parseFlags(); err != nil {
			return err
		}
		for _, path := range call.arguments[1:] { // The style's owner would see a mix that draws nothing.
			if _, err := os.Stat(path); err != nil {
				return err
			}
		}
		mix, err := requestTrial(call, getOptionalFlag(call.command, "style", &ownStyle))
		if err != nil {
			return err
		}
		silentCall := call
		silentCall.output = io.Discard
		if err := waitAndPrintMix(silentCall, mix); err != nil {
			return err
		}
		own, partner := mix.GetStyles()[0], mix.GetStyles()[1]
		options.request.Weights = listTrialWeights(own, partner, partner.GetTerms().GetMaxShare())
		if partner.GetTerms().GetMaxShare() < 1 {
			call.printNotice("The terms of %s allow only a blend with your style: %s.", apiv1.FormatLabel(partner), partner.GetTerms().Describe())
		}
		call.arguments[0] = formatNumberSelector(mix)
		return runAgentCall(call.command, call.arguments, options.drawWithAgent) // The agent may have restarted during the wait.
	})
	command.Flags().StringVar(&ownStyle, "style", "", "`name` of your studio's style to start from (default: your account's default style)")
	command.Flags().StringVar(&options.outputDirectory, "output", "", "`directory` of the sketches (default: MIX_ID-sketches)")
	options.correction.addFlags(command)
	return command
}

func listTrialWeights(own, partner apiv1.StyleReference, share float64) []*apiv1.StudioWeight {
	return []*apiv1.StudioWeight{
		{Studio: own.GetStudio(), Style: own.GetStyle(), Weight: 1 - share}, {Studio: partner.GetStudio(), Style: partner.GetStyle(), Weight: share},
	}
}

func requestTrial(call agentCall, ownStyle *string) (*apiv1.LocalMix, error) {
	listed, err := parseWeights("STUDIO", call.arguments[:1])
	if err != nil {
		return nil, err
	}
	status, err := call.getStatus()
	if err != nil {
		return nil, err
	} else if len(listed.entries) != 1 || len(listed.unweighted) != 1 || listed.entries[0].GetStudio() == status.GetStudio() {
		return nil, errors.New("the first argument must be one style of another studio, without a weight")
	}
	own, partner := listed.selectOwnStyle(status, ownStyle), listed.entries[0]
	catalog, err := call.agent.ListPartners(call.ctx,
		connect.NewRequest(&apiv1.ListPartnersRequest{ListsOnlyNamed: true, Studios: []string{partner.GetStudio()}}))
	if err != nil {
		return nil, err
	}
	termsByName, names := map[string]*apiv1.Terms{}, []string(nil)
	for _, entry := range catalog.Msg.GetPartners() {
		for _, style := range entry.GetProfile().GetStyles() {
			termsByName[style.GetStyle()], names = style.GetTerms(), append(names, style.GetStyle())
		}
	}
	partner.Style, _ = apiv1.MatchName(names, partner.GetStyle())
	request := &apiv1.CreateLocalMixRequest{
		Id: agentclient.GenerateMixID(), Name: fmt.Sprintf("Trial of %.39s", apiv1.FormatLabel(partner)), Style: &own.Style, ChecksPartnerStyles: true,
		Weights: listTrialWeights(own, partner, min(maxTrialWeight, termsByName[partner.GetStyle()].GetMaxShare())),
	}
	response, err := call.agent.CreateMix(call.ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}
