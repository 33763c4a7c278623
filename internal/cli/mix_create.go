package cli

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/rpc"
	"github.com/sketchmix/sketchmix/internal/studio/agentclient"
)

func newMixCreateCommand() *cobra.Command {
	request := &apiv1.CreateLocalMixRequest{}
	var cohort []string
	var waits bool
	command := attachAgentQuery(&cobra.Command{
		Use:   "create --with STUDIO[=WEIGHT],...",
		Short: "Request a generator that blends this studio's style with others",
		Long: "Weights are relative, or percentages of 100%. Without weights, all members count equally. If you give weights and\n" +
			"leave out your own studio, it gets the remainder when they sum to less than 1 (100%), and their mean otherwise.",
		Example: "  sketchmix mix create --with studio-07,studio-19 --name \"Spring coats\" --wait\n" +
			"  sketchmix mix create --with studio-07=30%,studio-19=20% --id spring-1",
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				return fmt.Errorf("unexpected argument %q: separate the studios of --with by commas without spaces, and put a --name with spaces in quotes", arguments[0])
			}
			return nil
		},
	}, func(call agentCall) error {
		weights, err := parseWeights("--with", cohort)
		if err != nil {
			return err
		}
		status, err := call.getStatus()
		if err != nil {
			return err
		}
		if request.Weights, err = weights.buildCohort(status.GetStudio()); err != nil {
			return err
		}
		request.Id = cmp.Or(request.GetId(), agentclient.GenerateMixID())
		response, err := call.agent.CreateMix(call.ctx, connect.NewRequest(request))
		if connect.CodeOf(err) == connect.CodeUnavailable {
			return fmt.Errorf("%w; add --id %s to repeat the request without creating a second mix", describeAgentError(err), request.GetId())
		}
		if rpc.DecodeRefusal(err).GetCode() == apiv1.RefusalCode_REFUSAL_CODE_STUDIO_UNKNOWN {
			return fmt.Errorf("%w; see `sketchmix mix partners`", describeAgentError(err))
		}
		if err == nil && waits {
			return waitAndPrintMix(call, response.Msg)
		}
		return printResponse(call, response, err, printMixSummary)
	})
	flags := command.Flags()
	flags.StringArrayVar(&cohort, "with", nil, "the other `studios`, 1 to 5, each with an optional weight")
	flags.StringVar(&request.Name, "name", "", "name of the mix; it stays in this studio")
	flags.StringVar(&request.Model, "model", "", "model to train (default: the agent's first model)")
	flags.StringVar(&request.Id, "id", "", "ID of the mix; repeating a request with the same ID creates one mix (default: random)")
	flags.Uint32Var(&request.BudgetBytes, "budget-bytes", 0, "each delta must be smaller than this (default 400000)")
	flags.BoolVar(&waits, "wait", false, "show progress until the mix ends")
	markFlagsRequired(command, "with")
	return command
}

// waitAndPrintMix shows progress until mix ends. It fails unless the mix ends with a generator.
func waitAndPrintMix(call agentCall, mix *apiv1.LocalMix) error {
	id := mix.GetMix().GetSpec().GetRequest().GetId()
	mix, err := watchMixProgress(call, mix)
	if err != nil {
		return fmt.Errorf("stopped waiting for mix %s, which continues; see `sketchmix mix status %s --wait`: %w", id, id, err)
	}
	if err := printResponse(call, connect.NewResponse(mix), nil, printMixStatus); err != nil {
		return err
	}
	if state := mix.GetMix().GetStatus().GetState(); state != apiv1.MixState_MIX_STATE_COMPLETE && state != apiv1.MixState_MIX_STATE_PARTIAL {
		return mixFailure{errors.New(replaceControlCharacters(fmt.Sprintf("mix %s did not finish. %s", id, mix.GetExplanation())))}
	}
	return nil
}

func watchMixProgress(call agentCall, mix *apiv1.LocalMix) (*apiv1.LocalMix, error) {
	const totalSteps = 1000
	selector := fmt.Sprintf("#%d", mix.GetMix().GetSpec().GetNumber())
	stream, err := call.agent.WatchMixes(call.ctx, connect.NewRequest(&apiv1.WatchMixesRequest{Mix: selector}))
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var latest atomic.Pointer[apiv1.LocalMix]
	latest.Store(mix)
	progress := mpb.New(mpb.WithOutput(call.command.ErrOrStderr()))
	bar := progress.AddBar(totalSteps, mpb.BarWidth(24), mpb.BarRemoveOnComplete(),
		mpb.PrependDecorators(decor.Name(mix.GetMix().GetSpec().GetRequest().GetId()+" ")),
		mpb.AppendDecorators(decor.Percentage(), decor.Any(func(decor.Statistics) string {
			return replaceControlCharacters(fmt.Sprintf("  ETA %s  %s", formatETA(latest.Load()), latest.Load().GetExplanation()))
		})))
	for stream.Receive() {
		latest.Store(stream.Msg())
		bar.SetCurrent(min(totalSteps-1, int64(stream.Msg().GetCompletedFraction()*totalSteps)))
	}
	bar.Abort(true)
	progress.Wait()
	return latest.Load(), stream.Err()
}

func formatETA(mix *apiv1.LocalMix) string {
	if mix.EtaMs == nil {
		return "unknown"
	}
	return max(time.Second, (time.Duration(mix.GetEtaMs()) * time.Millisecond).Round(time.Second)).String()
}
