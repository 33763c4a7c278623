package cli

import (
	"cmp"
	"fmt"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/common/rpc"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

// newMixOptions are the flags of every command that requests a mix.
type newMixOptions struct {
	id    string
	waits bool
}

func (o *newMixOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.id, "id", "", "ID of the new mix; repeating a request with the same ID creates one mix (default: random)")
	flags.BoolVar(&o.waits, "wait", false, waitFlagUsage)
	flags.Bool("yes", false, "has no effect; scripts for the previous release pass it")
	flags.Lookup("yes").Hidden = true
}

func (o *newMixOptions) selectID() string {
	o.id = cmp.Or(o.id, agentclient.GenerateMixID())
	return o.id
}

func (o *newMixOptions) printNewMix(call agentCall, response *connect.Response[apiv1.LocalMix], err error) error {
	switch code := rpc.DecodeRefusal(err).GetCode(); {
	case connect.CodeOf(err) == connect.CodeUnavailable:
		return fmt.Errorf("%w; add --id %s to repeat the request without creating a second mix", describeAgentError(err), o.id)
	case code == apiv1.RefusalCode_REFUSAL_CODE_STUDIO_UNKNOWN || code == apiv1.RefusalCode_REFUSAL_CODE_NOT_SHARED:
		return fmt.Errorf("%w; see `sketchmix mix partners`", describeAgentError(err))
	case err == nil && o.waits:
		return waitAndPrintMix(call, response.Msg)
	}
	return printResponse(call, response, err, printMixSummary)
}

func newMixCreateCommand() *cobra.Command {
	request := &apiv1.CreateLocalMixRequest{}
	var options newMixOptions
	var styles []string
	var ownStyle string
	command := attachAgentQuery(&cobra.Command{
		Use:   "create --with STUDIO[/STYLE][=WEIGHT],...",
		Short: "Request a generator that blends your style with others",
		Long: "A mix takes one style from each of up to 5 other studios, and any styles of your own studio. STUDIO alone is its\n" +
			"default style. A mix of your own studio's styles works offline.\n\n" +
			"Weights are relative, or percentages of 100%. Without weights, all styles count equally. If you give weights and\n" +
			"leave out your own style, it gets the remainder when they sum to less than 1 (100%), and the mean of plain\n" +
			"numbers that sum to more. A list that leaves it nothing, or that is ambiguous, is refused.",
		Example: "  sketchmix mix create --with studio-07,studio-19 --name \"Spring coats\" --wait\n" +
			"  sketchmix mix create --style maria --with studio-07/flats=30%,studio-19=20% --id spring-1",
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				return fmt.Errorf("unexpected argument %q: separate the styles of --with by commas without spaces, "+
					"and put a --name with spaces in quotes", arguments[0])
			}
			return nil
		},
	}, func(call agentCall) error {
		weights, err := parseWeights("--with", styles)
		if err != nil {
			return err
		}
		status, err := call.getStatus()
		if err != nil {
			return err
		}
		own := weights.selectOwnStyle(status, getOptionalFlag(call.command, "style", &ownStyle))
		if request.Weights, err = weights.buildCohort(own); err != nil {
			return err
		}
		request.Id, request.Style, request.ChecksPartnerStyles = options.selectID(), &own.Style, true
		response, err := call.agent.CreateMix(call.ctx, connect.NewRequest(request))
		return options.printNewMix(call, response, err)
	})
	flags := command.Flags()
	flags.StringArrayVar(&styles, "with", nil, "the other `styles`, each with an optional weight")
	flags.StringVar(&ownStyle, "style", "", "`name` of your studio's style to start from (default: your account's default style)")
	flags.StringVar(&request.Name, "name", "", "name of the mix; it stays in this studio")
	flags.StringVar(&request.Model, "model", "",
		"model to train (default: the first of studio run --models, or else the largest built-in one that suits every member's files)")
	flags.Uint32Var(&request.RoundCount, "rounds", 0, "number of averaged rounds, at most the model's; above 1, it selects a model with live rounds")
	flags.Uint32Var(&request.BudgetBytes, "budget-bytes", 0, "each delta must be smaller than this (default 400000)")
	options.addFlags(command)
	markFlagsRequired(command, "with")
	_ = command.RegisterFlagCompletionFunc("with", completeStyles) // cannot fail: the flag exists
	return command
}
