package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

func newAdminStudioCommand() *cobra.Command {
	return newGroupCommand("studio", "List, revoke and remove studios", "  sketchmix admin studio list --home consortium/admin",
		newAdminStudioListCommand(), newAdminStudioRevokeCommand(), newAdminStudioRemoveCommand())
}

func newAdminStudioListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the studios with their state, backlog and consent, and their agents",
		Example: "  sketchmix admin studio list --home consortium/admin",
		Args:    cobra.NoArgs,
	}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	page := addStudioPageFlags(command, "the studios whose ID")
	return runWithAdminClient(command, defaultAdminTimeout,
		func(ctx context.Context, adminClient *admin.Client, _ []string) error {
			overview, err := adminClient.GetOverviewPage(ctx, page)
			if err != nil {
				return err
			}
			defer printNextPageNotice(command, overview.GetNextAfter())
			studios := admin.SummarizeOverview(overview).Studios
			if *isJSON {
				return writeJSON(command.OutOrStdout(), studios)
			}
			return writeAgentTable(command.OutOrStdout(), studios)
		})
}

// writeAgentTable is writeStudioTable with further columns.
func writeAgentTable(output io.Writer, studios []admin.StudioReport) error {
	formatAge := func(unixMs int64) string {
		if unixMs <= 0 {
			return "-"
		}
		return humanize.Time(time.UnixMilli(min(unixMs, time.Now().UnixMilli())))
	}
	var rows [][]any
	for _, studio := range studios {
		rows = append(rows, append(formatStudioRow(studio), cmp.Or(studio.Release, "-"), formatAge(studio.LastContactUnixMs),
			studio.StandingDepositCount, cmp.Or(studio.Standby, "-"), formatAge(studio.LastBackupUnixMs)))
	}
	return writeTable(output, studioTableHeader+"\tRELEASE\tLAST CONTACT\tDEPOSITS\tSTANDBY\tLAST BACKUP", rows)
}

func newAdminStudioRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke STUDIO",
		Short: "Invalidate a studio's key and close its connections",
		Long: `Invalidate a studio's key and invitation, and close its connections. Use it for a lost or stolen machine.
Its mixes wait until it joins again with a new invitation.`,
		Example: "  sketchmix admin studio revoke studio-07 --home consortium/admin",
		Args:    cobra.ExactArgs(1),
	}
	addOutcomeFlag(command)
	return runWithAdminClient(command, defaultAdminTimeout,
		func(ctx context.Context, adminClient *admin.Client, arguments []string) error {
			if err := adminClient.RevokeStudio(ctx, arguments[0]); err != nil {
				return err
			}
			return printOutcome(command, outcome{"studio": arguments[0]},
				fmt.Sprintf("Revoked %[1]s. `sketchmix admin invite %[1]s --replace` lets it join again.", arguments[0]))
		})
}

func newAdminStudioRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove STUDIO",
		Short: "Remove a studio, release its mixes and delete its style heads",
		Long: `Revoke a studio, drop it from every live mix, and delete its style heads from the coordinator.
Requesters that have received its style keep it. The command lists them.`,
		Example: "  sketchmix admin studio remove studio-07 --home consortium/admin",
		Args:    cobra.ExactArgs(1),
	}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	return runWithAdminClient(command, defaultAdminTimeout,
		func(ctx context.Context, adminClient *admin.Client, arguments []string) error {
			response, err := adminClient.RemoveStudio(ctx, arguments[0])
			if err != nil {
				return err
			}
			if *isJSON {
				// Only an agent sets reported_holders, so an empty list would be untrue here.
				return writeJSON(command.OutOrStdout(), map[string][]string{"style_holders": append([]string{}, response.GetStyleHolders()...)})
			}
			fmt.Fprintf(command.OutOrStdout(), "Removed %s and deleted its style heads. "+
				"Studios that already hold its style: %s.\n",
				arguments[0], cmp.Or(strings.Join(response.GetStyleHolders(), ", "), "none"))
			if adminClient.IsRestoredOrRolledBack() {
				fmt.Fprintln(command.OutOrStdout(), "The cluster was restored or recovered, so this list lacks any studio that received "+
					"the style between the newest roster and the loss. The owner's `sketchmix studio uses` includes those.")
			}
			return nil
		})
}
