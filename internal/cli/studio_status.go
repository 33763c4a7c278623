package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/admin"
)

func newStudioStatusCommand() *cobra.Command {
	return attachAgentQuery(&cobra.Command{
		Use:     "status",
		Short:   "Show the agent's connection, data set, consent and load",
		Example: "  sketchmix studio status",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		response, err := call.agent.GetStatus(call.ctx, connect.NewRequest(&apiv1.GetAgentStatusRequest{}))
		return printResponse(call, response, err, printAgentStatus)
	})
}

func printAgentStatus(output io.Writer, status *apiv1.AgentStatus) error {
	state := "ready"
	switch {
	case status.GetProblem() != "":
		state = "not training: " + status.GetProblem()
	case !status.GetIsReady():
		state = "starting: loading the data set, pretraining, or connecting to the coordinator"
	case !status.GetIsConnected():
		state = "reconnecting to the coordinator"
	}
	fields := [][]any{
		{"State", state},
		{"Account", fmt.Sprintf("%s (%s)", status.GetAccount().GetName(), formatAccountRole(status.GetAccount()))},
		{"Shares with", admin.DescribeSharing(status.GetSharing())},
		{"Pairs", status.GetPairCount()},
		{"Models", strings.Join(status.GetModels(), ", ")},
		{"Live mixes", status.GetLiveMixCount()},
		{"Slots", fmt.Sprintf("%d, with a backlog of %s", status.GetSlotCount(), time.Duration(status.GetBacklogMs())*time.Millisecond)},
		{"Link", fmt.Sprintf("%d bytes sent and %d received since the agent started", status.GetSentBytes(), status.GetReceivedBytes())},
		{"Skipped rounds", status.GetGrantedSkipCount()},
	}
	for _, tasks := range status.GetTasks() {
		fields = append(fields, []any{"Tasks: " + tasks.GetKind(),
			fmt.Sprintf("%d completed, %d aborted, %.1f CPU-seconds", tasks.GetCompletedCount(), tasks.GetAbortedCount(), tasks.GetCpuSeconds())})
	}
	return writeTable(output, "Studio\t"+status.GetStudio(), fields)
}
