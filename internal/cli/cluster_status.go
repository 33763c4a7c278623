package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

const (
	statusPollInterval = 250 * time.Millisecond
	// maxStatusMixCount bounds the table of mixes. --json lists all of them.
	maxStatusMixCount = 20
)

func newClusterStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, the studios, and which studios the mixes wait for",
		Long:  "Show the nodes, the studios, and which studios the mixes wait for. The exit code is 1 if no node can serve.",
		Example: `  sketchmix cluster status --home consortium/admin
  sketchmix cluster status --wait 2m --home consortium/admin`,
		Args: cobra.NoArgs,
	}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	waitDuration := command.Flags().Duration("wait", 0,
		"wait up to this long for every node to be a healthy voter, and exit with 1 otherwise")
	page := addStudioPageFlags(command, "the studios whose ID")
	return runWithAdminClient(command, 0, func(ctx context.Context, adminClient *admin.Client, _ []string) error {
		deadline := time.Now().Add(*waitDuration)
		status := adminClient.GetClusterStatusPage(ctx, page)
		for !status.IsHealthy() && time.Now().Before(deadline) && ctx.Err() == nil {
			time.Sleep(statusPollInterval)
			status = adminClient.GetClusterStatusPage(ctx, page)
		}
		defer printNextPageNotice(command, status.NextAfter)
		var err error
		if *isJSON {
			err = writeJSON(command.OutOrStdout(), status)
		} else {
			err = writeClusterStatus(command.OutOrStdout(), status)
		}
		switch {
		case !status.IsAvailable:
			return errors.New("the cluster is unavailable: " + status.Warnings[0])
		case *waitDuration > 0 && !status.IsHealthy():
			return fmt.Errorf("not every node is a healthy voter after --wait %s", *waitDuration)
		}
		return err
	})
}

func writeClusterStatus(output io.Writer, status *admin.ClusterStatus) error {
	var nodeRows, mixRows [][]any
	for _, node := range status.Nodes {
		nodeRows = append(nodeRows, []any{
			node.Name, node.ClientAddress, node.Health, node.Role, node.AppliedIndex, node.Release, node.Detail,
		})
	}
	err := writeTable(output, "NODE\tADDRESS\tHEALTH\tROLE\tLOG INDEX\tRELEASE\tDETAIL", nodeRows)
	if status.Generation.Generation != "" {
		fmt.Fprintln(output, "\nGeneration:", status.Generation)
	}
	if status.IsAvailable {
		fmt.Fprintln(output)
		err = errors.Join(err, writeStudioTable(output, status.Studios))
		var counts []string
		for _, state := range []string{"running", "waiting", "queued", "complete", "partial", "failed", "cancelled"} {
			counts = append(counts, fmt.Sprintf("%d %s", status.MixCounts[state], state))
		}
		fmt.Fprintf(output, "\nMixes: %s\n", strings.Join(counts, ", "))
	}
	for _, mix := range status.LiveMixes[:min(len(status.LiveMixes), maxStatusMixCount)] {
		mixRows = append(mixRows, []any{
			mix.Number, mix.Cohort[0], mix.ID, mix.State, fmt.Sprintf("%d of %d", mix.Version, mix.PlannedRoundCount), mix.Cause,
		})
	}
	if len(mixRows) > 0 {
		err = errors.Join(err, writeTable(output, "MIX\tREQUESTER\tID\tSTATE\tROUNDS\tNEXT STEP", mixRows))
	}
	if omittedCount := len(status.LiveMixes) - len(mixRows); omittedCount > 0 {
		fmt.Fprintf(output, "and %d more, which --json lists\n", omittedCount)
	}
	for _, warning := range status.Warnings {
		fmt.Fprintln(output, "Warning:", warning)
	}
	return err
}

const studioTableHeader = "STUDIO\tSTATE\tLIVE MIXES\tPENDING\tBLOCKS\tBACKLOG\tUPLOADED\tSHARES WITH"

func formatStudioRow(studio admin.StudioReport) []any {
	backlog := (time.Duration(studio.BacklogMs) * time.Millisecond).Round(time.Second)
	return []any{
		studio.ID, studio.State, studio.LiveMixCount, len(studio.PendingMixes), len(studio.BlockedMixes),
		backlog, humanize.Bytes(studio.AcceptedDeltaBytes), studio.Sharing,
	}
}

func writeStudioTable(output io.Writer, studios []admin.StudioReport) error {
	var rows [][]any
	for _, studio := range studios {
		rows = append(rows, formatStudioRow(studio))
	}
	return writeTable(output, studioTableHeader, rows)
}
