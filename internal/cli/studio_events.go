package cli

import (
	"fmt"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/events"
)

// eventWaitMs is the duration of one long poll. An event ends it at once.
const eventWaitMs = 30_000

func newStudioEventsCommand() *cobra.Command {
	request := &apiv1.ListEventsRequest{}
	var follows bool
	command := attachAgentQuery(&cobra.Command{
		Use:     "events",
		Short:   "List approval requests, finished mixes, problems and other recent events",
		Long:    "List the studio's latest 1,000 events, oldest first. --json prints one object per line.",
		Example: "  sketchmix studio events --follow --json",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		if err := printEvents(call, request); err != nil || !follows {
			return err
		}
		request.WaitMs = eventWaitMs
		err := repeatAcrossOutages(call, func(call agentCall) (err error) {
			for err == nil {
				err = printEvents(call, request)
			}
			return err
		})
		if call.command.Context().Err() != nil {
			return nil // An interruption is how --follow ends.
		}
		return err
	})
	command.Flags().BoolVar(&follows, "follow", false, "keep printing new events, also across restarts of the agent")
	command.Flags().Uint64Var(&request.AfterSequence, "after", 0, "list only the events after this sequence `number`")
	return command
}

// printEvents prints one response, and advances request past it.
func printEvents(call agentCall, request *apiv1.ListEventsRequest) error {
	response, err := call.agent.ListEvents(call.ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	isContinued := request.GetAfterSequence() > 0 || request.GetWaitMs() > 0
	if prunedSequence := response.Msg.GetPrunedSequence(); isContinued && request.GetAfterSequence() < prunedSequence {
		call.printNotice("The agent no longer has the events from %d to %d. Its log does.", request.GetAfterSequence()+1, prunedSequence)
	}
	request.AfterSequence = response.Msg.GetLastSequence()
	for _, event := range response.Msg.GetEvents() {
		line := events.EncodeJSON(event)
		if !call.printsJSON() {
			line = fmt.Appendf(nil, "%s  %-18s  %s\n",
				formatLocalTime(event.GetUnixMs()), event.GetKind(), replaceControlCharacters(event.GetMessage()))
		}
		if _, err := call.output.Write(line); err != nil {
			return err
		}
	}
	return nil
}
