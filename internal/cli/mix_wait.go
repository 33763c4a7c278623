package cli

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
)

const waitFlagUsage = "show progress until the mix ends, also across restarts of the agent; exit with 3 if it gives no generator"

func formatNumberSelector(mix *apiv1.LocalMix) string {
	return fmt.Sprintf("#%d", mix.GetMix().GetSpec().GetNumber())
}

// waitAndPrintMix shows progress until mix ends. It returns a mixFailure unless the mix ends with a generator.
func waitAndPrintMix(call agentCall, mix *apiv1.LocalMix) error {
	id := mix.GetMix().GetSpec().GetRequest().GetId()
	if !mix.GetMix().GetStatus().GetState().IsFinal() && !call.printsJSON() {
		call.printNotice("Waiting for mix %s. Interrupting this does not cancel it.", id)
	}
	var latest atomic.Pointer[apiv1.LocalMix]
	latest.Store(mix)
	if err := repeatAcrossOutages(call, func(call agentCall) error { return watchMixProgress(call, &latest) }); err != nil {
		return fmt.Errorf("stopped waiting for mix %s, which continues; see `sketchmix mix status %s --wait`: %w", id, id, err)
	}
	mix = latest.Load()
	if err := printResponse(call, connect.NewResponse(mix), nil, printMixStatus); err != nil {
		return err
	}
	state := mix.GetMix().GetStatus().GetState()
	if state != apiv1.MixState_MIX_STATE_COMPLETE && state != apiv1.MixState_MIX_STATE_PARTIAL {
		return mixFailure{errors.New(replaceControlCharacters(fmt.Sprintf("mix %s did not finish. %s", id, mix.GetExplanation())))}
	}
	if mix.GetIsGeneratorUnrecoverable() {
		return mixFailure{errors.New(replaceControlCharacters(fmt.Sprintf("mix %s has no generator. %s", id, mix.GetExplanation())))}
	}
	return nil
}

func watchMixProgress(call agentCall, latest *atomic.Pointer[apiv1.LocalMix]) error {
	const totalSteps = 1000
	stream,
		err := call.agent.WatchMixes(call.ctx, connect.NewRequest(&apiv1.WatchMixesRequest{Mix: formatNumberSelector(latest.Load())}))
	if err != nil {
		return err
	}
	defer stream.Close()
	progress := mpb.New(mpb.WithOutput(call.command.ErrOrStderr()))
	bar := progress.AddBar(totalSteps, mpb.BarWidth(24), mpb.BarRemoveOnComplete(),
		mpb.PrependDecorators(decor.Name(latest.Load().GetMix().GetSpec().GetRequest().GetId()+" ")),
		mpb.AppendDecorators(decor.Percentage(), decor.Any(func(decor.Statistics) string {
			return replaceControlCharacters(fmt.Sprintf("  ETA %s  %s", formatETA(latest.Load()), latest.Load().GetExplanation()))
		})))
	for stream.Receive() {
		latest.Store(stream.Msg())
		bar.SetCurrent(min(totalSteps-1, int64(stream.Msg().GetCompletedFraction()*totalSteps)))
	}
	bar.Abort(true)
	progress.Wait()
	return stream.Err()
}

func formatETA(mix *apiv1.LocalMix) string {
	if mix.EtaMs == nil {
		return "unknown"
	}
	return max(time.Second, (time.Duration(mix.GetEtaMs()) * time.Millisecond).Round(time.Second)).String()
}
