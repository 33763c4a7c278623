package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/enrollment"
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

// describePreparation covers the agent's start, but is_ready is also false whenever a style is new or has changed.
func describePreparation(status *apiv1.AgentStatus) string {
	for _, style := range status.GetStyles() {
		if style.GetActivity() != "" {
			state := fmt.Sprintf("preparing the style %s: its %s", formatStyleName(style.GetName()), style.GetActivity())
			if !status.GetIsConnected() {
				state += "; connecting to the coordinator"
			}
			return state
		}
	}
	if status.GetIsConnected() {
		return "reading the data set or uploading its deposits"
	}
	return "connecting to the coordinator"
}

func printAgentStatus(output io.Writer, status *apiv1.AgentStatus) error {
	state := "ready"
	switch {
	case status.GetProblem() != "":
		state = "has a problem: " + status.GetProblem()
	case status.GetLimits().GetIsPaused():
		state = "paused"
	case !status.GetIsReady():
		state = describePreparation(status)
	case !status.GetIsConnected():
		state = "reconnecting to the coordinator"
	}
	fields := [][]any{
		{"State", state},
		{"Account", fmt.Sprintf("%s (%s)", status.GetAccount().GetName(), formatAccountRole(status.GetAccount()))},
		{"Shares with", enrollment.DescribeSharing(status.GetSharing())},
		{"Designers", "may mix a style " + describePolicy(status.GetPolicy())},
		{"Pairs", status.GetPairCount()},
		{"Models", strings.Join(status.GetModels(), ", ")},
		{"Live mixes", status.GetLiveMixCount()},
		{"Training", describeLimits(status.GetLimits())},
		{"Backlog", time.Duration(status.GetBacklogMs()) * time.Millisecond},
		{"Link", fmt.Sprintf("%d bytes sent and %d received since the agent started",
			status.GetSentBytes(), status.GetReceivedBytes())},
		{"Skipped rounds", status.GetGrantedSkipCount()},
	}
	if status.GetHasUnconfirmedRestriction() {
		fields = append(fields, []any{"Unconfirmed", "a restriction; partners can still use the deposits until the coordinator confirms it, so keep the agent running"})
	}
	for _, deposit := range status.GetDeposits() {
		description := fmt.Sprintf("%s, revision %s, studios with a key: %d", deposit.GetModel(), formatRevision(deposit.GetRevision()), deposit.GetKeyCount())
		if !deposit.GetIsCurrent() {
			description += "; an update is pending"
		}
		fields = append(fields, []any{"Deposit: " + formatStyleName(deposit.GetStyle()), description})
	}
	if status.GetStandby() != nil {
		fields = append(fields, []any{"Standby", describeStandby(status.GetStandby())})
	}
	if status.GetBackup() != nil {
		fields = append(fields, []any{"Scheduled backups", describeBackups(status.GetBackup())})
	}
	for _, tasks := range status.GetTasks() {
		fields = append(fields, []any{"Tasks: " + tasks.GetKind(),
			fmt.Sprintf("%d completed, %d aborted, %.1f CPU-seconds",
				tasks.GetCompletedCount(), tasks.GetAbortedCount(), tasks.GetCpuSeconds())})
	}
	if err := writeTable(output, "Studio\t"+status.GetStudio(), append(fields, nil)); err != nil {
		return err
	}
	return printStyles(output, &apiv1.ListStylesResponse{Styles: status.GetStyles()})
}
