package cli

import "github.com/spf13/cobra"

func newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster", "Create, inspect and change the coordinator cluster",
		"  sketchmix cluster status --home consortium/admin",
		// One line per command.
		newClusterAddCommand(),
		newClusterBackupCommand(),
		newClusterCertificateCommand(),
		newClusterDashboardCommand(),
		newClusterInitCommand(),
		newClusterMonitorCommand(),
		newClusterMoveCommand(),
		newClusterRecoverCommand(),
		newClusterRemoveCommand(),
		newClusterRenewCommand(),
		newClusterReplaceCommand(),
		newClusterRestoreCommand(),
		newClusterStatusCommand(),
	)
}
