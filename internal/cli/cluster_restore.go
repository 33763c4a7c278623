package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	apiv1 "github.com/sketchmix/sketchmix/api/v1"
	"github.com/sketchmix/sketchmix/internal/admin"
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
		request := admin.RestoreRequest{BackupPath: arguments[0], OutputDirectory: homes.outputDirectory, Nodes: nodes}
		var roster *apiv1.Roster
		var effect string
		adminHome := homes.getHome(admin.AdminHomeName)
		switch {
		case *isTrial:
			roster, err = admin.RestoreWithNewAuthority(getHome(command), request)
			effect = "The live cluster is unchanged. " +
				"Inspect the trial with the administrator's home " + adminHome + ", and then delete it."
		case *hasNewAuthority:
			roster, err = admin.RestoreWithNewAuthority(getHome(command), request)
			effect = homes.describeAdminHome() + "\nRun `sketchmix admin invite STUDIO --replace` for each studio. " +
				"Its owner runs `sketchmix studio join --new-authority`."
		default:
			adminHome = getHome(command)
			roster, err = replaceCluster(command, request)
			effect = "The administrator's home " + adminHome + " now points at the new nodes. " +
				"The old nodes are revoked, and stop when a new node reaches them."
		}
		if err != nil {
			return err
		}
		return printOutcome(command, outcome{"admin_home": adminHome, "nodes": nodes, "roster_unix_ms": roster.GetUnixMs()},
			homes.describeNodeHomes(nodes), effect, describeRoster(roster))
	}
	return command
}

func replaceCluster(command *cobra.Command, request admin.RestoreRequest) (*apiv1.Roster, error) {
	adminClient, err := openAdminClient(command)
	if err != nil {
		return nil, err
	}
	defer adminClient.Close()
	return adminClient.RestoreCluster(command.Context(), request)
}

func describeRoster(roster *apiv1.Roster) string {
	if roster == nil {
		return "Warning: no roster is in the home or beside the backup, " +
			"so studios that were removed after the backup are back. " +
			"Check `sketchmix admin studio list`."
	}
	return fmt.Sprintf("Joins, revocations, removals and consent are kept up to at least %s. Repeat any later ones.",
		time.UnixMilli(roster.GetUnixMs()).Format("2006-01-02 15:04:05 MST"))
}
