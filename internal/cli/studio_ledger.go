package cli

import (
	"bufio"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/studio/policy"
)

// ledgerLine is one line of `studio ledger --json`.
type ledgerLine struct {
	Time      time.Time `json:"time"`
	Kind      string    `json:"kind"`
	Mix       uint64    `json:"mix,omitempty"`
	Round     uint32    `json:"round,omitempty"`
	Tensors   []string  `json:"tensors,omitempty"`
	SizeBytes uint64    `json:"size_bytes"`
	Digest    string    `json:"sha256,omitempty"`
	IsPartial bool      `json:"is_partial,omitempty"`
	// Style and Model are set for a deposit.
	Style       *string `json:"style,omitempty"`
	Model       string  `json:"model,omitempty"`
	IsTakeover  bool    `json:"is_takeover,omitempty"`
	IsStateLoss bool    `json:"is_state_loss,omitempty"`
}

func newStudioLedgerCommand() *cobra.Command {
	var since dayDuration
	command := attachAgentQuery(&cobra.Command{
		Use:   "ledger",
		Short: "List what the agent has sent to the coordinator: each delta and deposit, and the protocol's overhead per hour",
		Long: "List what the agent has sent to the coordinator, oldest first. --json prints one object per line.\n" +
			"Traffic with the studio's own workers, standby and designers is not listed. After a takeover, the previous\n" +
			"agent's last entries may be missing until it returns.",
		Example: "  sketchmix studio ledger --since 7d\n  sketchmix studio ledger --json > ledger.jsonl",
		Args:    cobra.NoArgs,
	}, func(call agentCall) error {
		request := &apiv1.ReadLedgerRequest{}
		if since != 0 {
			request.SinceUnixMs = time.Now().Add(-time.Duration(since)).UnixMilli()
		}
		stream, err := call.agent.ReadLedger(call.ctx, connect.NewRequest(request))
		if err != nil {
			return err
		}
		defer stream.Close()
		output := bufio.NewWriter(call.output) // It keeps the first error for Flush.
		return cmp.Or(printLedger(output, stream, call.printsJSON()), output.Flush())
	})
	command.Flags().Var(&since, "since", "list only this recent period, such as 90m or 7d (default: everything)")
	return command
}

// printLedger uses fixed column widths, so that its memory does not grow with the ledger.
func printLedger(output io.Writer, stream *connect.ServerStreamForClient[apiv1.ReadLedgerResponse], printsJSON bool) error {
	const format = "%-19v  %8v  %5v  %9v  %v\n"
	text, encoder := output, json.NewEncoder(io.Discard)
	if printsJSON {
		text, encoder = io.Discard, json.NewEncoder(output)
	}
	fmt.Fprintf(text, format, "TIME", "MIX", "ROUND", "BYTES", "TENSORS")
	bytesByKind := map[string]uint64{}
	for stream.Receive() {
		for _, entry := range stream.Msg().GetEntries() {
			line := ledgerLine{time.UnixMilli(entry.GetUnixMs()), "delta", entry.GetMix(), entry.GetRound(), entry.GetTensors(),
				entry.GetSizeBytes(), hex.EncodeToString(entry.GetDigest()), entry.GetIsPartial(), nil, "", entry.GetIsTakeover(), entry.GetIsStateLoss()}
			contents := strings.Join(line.Tensors, ",")
			if line.IsPartial {
				contents += " (partial)"
			}
			if deposit := entry.GetDeposit(); deposit != nil {
				line.Kind, line.Style, line.Model = "deposit", new(deposit.GetStyle()), deposit.GetModel()
				mix := "-"
				if line.Mix != 0 {
					mix = strconv.FormatUint(line.Mix, 10)
				}
				fmt.Fprintf(text, format, line.Time.Format(time.DateTime), mix, "-", line.SizeBytes,
					fmt.Sprintf("(deposit of %s for %s) %s", policy.DescribeStyle(deposit.GetStyle()), line.Model, contents))
			} else if line.Mix == 0 {
				if line.Kind, contents = "overhead", "(overhead: TLS, framing, heartbeats, requests)"; line.IsTakeover {
					contents = "(takeover: the previous agent's last entries may be missing until it returns)"
				} else if line.IsStateLoss {
					contents = "(state/ was lost or restored: earlier entries are missing, except those that a backup or the standby has returned)"
				}
				fmt.Fprintf(text, format, line.Time.Format(time.DateTime), "-", "-", line.SizeBytes, contents)
			} else {
				fmt.Fprintf(text, format, line.Time.Format(time.DateTime), line.Mix, line.Round, line.SizeBytes, contents)
			}
			bytesByKind[line.Kind] += line.SizeBytes
			if err := encoder.Encode(line); err != nil {
				return err
			}
		}
	}
	if stream.Err() == nil {
		deltaBytes := bytesByKind["delta"] + bytesByKind["deposit"]
		fmt.Fprintf(text, "Total: %d bytes (%d in deltas, %d in overhead)\n", deltaBytes+bytesByKind["overhead"], deltaBytes, bytesByKind["overhead"])
	}
	return stream.Err()
}
