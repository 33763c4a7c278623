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
	"github.com/sketchmix/sketchmix/internal/common/clock"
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
	err := repeatAcrossOutages(call, func(call agentCall) error {
		if err := watchMixProgress(call, &latest); err != nil {
			return err
		}
		return waitForGenerator(call, &latest)
	})
	if err != nil {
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

// waitForGenerator waits while this studio's agent trains the lost generator of latest again. WatchMixes ends at a final state.
func waitForGenerator(call agentCall, latest *atomic.Pointer[apiv1.LocalMix]) error {
	const pollInterval = 250 * time.Millisecond
	if !isGeneratorPending(latest.Load()) {
		return nil
	}
	status, err := call.getStatus()
	if err != nil || status.GetStudio() != latest.Load().GetMix().GetSpec().GetRequester() {
		return err
	}
	for explanation := ""; isGeneratorPending(latest.Load()); {
		if current := latest.Load().GetExplanation(); current != explanation && !call.printsJSON() {
			explanation = current
			call.printNotice("Waiting for the generator. %s", replaceControlCharacters(explanation))
		}
		if err := clock.Sleep(call.ctx, pollInterval); err != nil {
			return err
		}
		response, err := call.agent.GetMix(call.ctx, connect.NewRequest(&apiv1.MixSelector{Mix: formatNumberSelector(latest.Load())}))
		if err != nil {
			return err
		}
		latest.Store(response.Msg)
	}
	return nil
}

// isGeneratorPending reports whether mix has succeeded, and lacks a generator that its requester's agent can train again.
func isGeneratorPending(mix *apiv1.LocalMix) bool {
	state := mix.GetMix().GetStatus().GetState()
	return (state == apiv1.MixState_MIX_STATE_COMPLETE || state == apiv1.MixState_MIX_STATE_PARTIAL) &&
		mix.GetGenerator() == nil && !mix.GetIsDeleted() && !mix.GetIsGeneratorUnrecoverable()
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
