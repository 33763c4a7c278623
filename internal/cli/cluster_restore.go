package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sketchmix/sketchmix/internal/coordinator/admin"
)

func newClusterRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore FILE --output DIR --node NAME=HOST ...",
		Short: "Replace the cluster with one from a backup, or test a backup",
		Long: `Create the homes of 1, 3 or 5 new nodes that hold the state in FILE.
Mixes that were unfinished in the backup fail.

By default the new cluster replaces the old one, which must not be serving. The administrator's home then points at the new
nodes, and the old nodes are revoked. Studios keep their certificates, and reconnect if one client address is unchanged.

With --trial or --new-authority, the new cluster has its own authority in DIR/admin and accepts no earlier certificate.
--home is then only read, for the key of an encrypted backup.`,
		Example: `  sketchmix cluster restore monday.backup --output trial \
    --node node-1=127.0.0.1:7500:7501 --trial --home consortium/admin
  sketchmix cluster restore monday.backup --output restored --node node-1=a.example.org --home consortium/admin`,
		Args: cobra.ExactArgs(1),
	}
	homes := addHomeFlags(command)
	addProxyFlag(command)
	isTrial := command.Flags().Bool("trial", false, "test the backup in a separate cluster, without any effect on the live one")
	hasNewAuthority := command.Flags().Bool("new-authority", false, "replace the authority, whose key is lost or stolen")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		nodes, err := homes.parseNodes()
		if err != nil {
			return err
		}
		request := admin.RestoreRequest{
			BackupPath: arguments[0], OutputDirectory: homes.outputDirectory, Nodes: nodes, IsTrial: *isTrial,
		}
		var report *admin.RestoreReport
		var effect string
		adminHome := homes.getHome(admin.AdminHomeName)
		switch {
		case *isTrial:
			report, err = admin.RestoreWithNewAuthority(getHome(command), request)
			effect = "The live cluster is unchanged. " +
				"Inspect the trial with the administrator's home " + adminHome + ", and then delete it."
		case *hasNewAuthority:
			report, err = admin.RestoreWithNewAuthority(getHome(command), request)
			effect = homes.describeAdminHome() + "\nRun `sketchmix admin invite STUDIO --replace` for each studio. " +
				"Its owner runs `sketchmix studio join --new-authority`."
		default:
			adminHome = getHome(command)
			report, err = replaceCluster(command, request)
			effect = "The administrator's home " + adminHome + " now points at the new nodes. " +
				"The old nodes are revoked, and stop when a new node reaches them."
		}
		if err != nil {
			return err
		}
		result := outcome{
			"admin_home": adminHome, "nodes": nodes, "roster_unix_ms": 0, "replaced_addresses": report.ReplacedAddresses,
			"ignored_rosters": report.IgnoredRosters, "conflicting_studios": report.ConflictingStudios,
			"skipped_removals": report.SkippedRemovals,
		}
		if report.HasRoster {
			result["roster_unix_ms"] = report.KeptPositions[0].GetUnixMs()
		}
		return printOutcome(command, result, homes.describeNodeHomes(nodes), effect, describeRestore(report, *hasNewAuthority && !*isTrial))
	}
	return command
}

func replaceCluster(command *cobra.Command, request admin.RestoreRequest) (*admin.RestoreReport, error) {
	adminClient, err := openAdminClient(command)
	if err != nil {
		return nil, err
	}
	defer adminClient.Close()
	return adminClient.RestoreCluster(command.Context(), request)
}

func describeRestore(report *admin.RestoreReport, isNewAuthority bool) string {
	var lines []string
	if len(report.ReplacedAddresses) > 0 {
		lines = append(lines, "The new nodes look for old ones at "+strings.Join(report.ReplacedAddresses, ", ")+
			". Stop any other old node yourself.")
	}
	for _, ignored := range report.IgnoredRosters {
		lines = append(lines, "Warning: ignored the roster "+ignored)
	}
	if !report.HasRoster {
		return strings.Join(append(lines, "Warning: no roster is in the home or beside the backup, "+
			"so studios that were removed after the backup are back. Check `sketchmix admin studio list`."), "\n")
	}
	formatTime := func(unixMs int64) string { return time.UnixMilli(unixMs).Format("2006-01-02 15:04:05 MST") }
	kept := "Joins, revocations, removals and consent"
	if isNewAuthority {
		kept = "Withdrawals of consent"
	}
	if len(report.SkippedRemovals) > 0 {
		lines = append(lines, "Warning: "+strings.Join(report.SkippedRemovals, ", ")+" left or were removed after the backup. "+
			"A thief may have done that, so their heads are back. "+
			"Before you invite any studio, repeat each intended removal with `sketchmix admin studio remove`.")
	}
	lines = append(lines, fmt.Sprintf("%s are kept up to at least %s. Repeat any later ones.",
		kept, formatTime(report.KeptPositions[0].GetUnixMs())))
	for _, position := range report.KeptPositions[1:] {
		lines = append(lines, fmt.Sprintf("Those made on the cluster of an earlier restore or recovery are also kept, up to at least %s.",
			formatTime(position.GetUnixMs())))
	}
	if len(report.ConflictingStudios) > 0 {
		lines = append(lines, "The records of two clusters differ for "+strings.Join(report.ConflictingStudios, ", ")+
			", so the restrictions of both apply. Check `sketchmix admin studio list`: a studio may have to join or share again.")
	}
	return strings.Join(lines, "\n")
}
